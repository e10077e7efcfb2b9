#!/usr/bin/env bash
# Controls one node on this host. Verbs run in the order given, as in `node.sh kill forget wipe start`.
#
#   KESTREL  the launcher                ID   the node's id
#   DIR      a folder that holds cluster.toml and node.key; the node's log and pid are kept there.
#            If it has a file named hosts, names are looked up in that alone.
#   DATA     the node's data folder (default DIR/data)
#
#   format, start, start=FLAGS    `kestrel format`, and `kestrel node` with further flags
#   stop, kill, pause, resume     SIGTERM, SIGKILL, SIGSTOP and SIGCONT
#   kill-at=TEXT                  SIGKILL as soon as the node's log has that text; fails after 30 s without it
#   expect-removal                from now on, note the node's own end as the result of its removal
#   release=JAR                   use that jar from now on
#   forget, unlink-witness        remove this node's shared memory, as a reboot does; or only its witness
#   wipe, backup, restore         remove the data folder, copy it, or put that copy back
#   swap-host                     exchange the data folder and shared memory for those set aside, at first none
#   garble=FILE:OFFSET, cut=FILE:BYTES, remove=FILE     damage a file in the data folder
#   drop=ADDRESS, lose=PERCENT, heal                    discard UDP that arrives at this host (needs root and nft)
#   isolate=FIRST-LAST            discard all traffic from and to those ports, until `heal`
#   clock=OFFSET                  with libfaketime, set the wall clock off by +40d or +0; give it once before `start`
#   verify, memory, log           `kestrel verify --data`; the node's anonymous memory in KiB; its log
#   can-drop, can-set-clock       succeed if this host can do that
#   clean                         kill the node, heal, and remove its data, its shared memory and DIR
set -euo pipefail
DATA=${DATA:-$DIR/data}
CLUSTER=$DIR/cluster.toml
if [[ -e $DIR/hosts ]]; then export KESTREL_JAVA_OPTS=-Djdk.net.hosts.file=$DIR/hosts; fi

setting() { sed -n "s/^$1 *= *\"\(.*\)\"/\1/p" "$CLUSTER"; }
shared_root() { setting shared_memory | grep . || echo /dev/shm; }
shared() { echo "$(shared_root)/kestrel-$(setting id)"; }
table() { echo "kestrel_audit_$(setting id)_$ID"; }
note() { echo "AUDIT $(date +%s.%3N) $*" >>"$DIR/node.log"; }
alive() { grep -qaF -- "$DATA" "/proc/$1/cmdline" 2>/dev/null; }
pid() { local p && p=$(cat "$DIR/pid" 2>/dev/null) && alive "$p" && echo "$p"; }
faketime_library() { find /usr/lib* /usr/local/lib -maxdepth 3 -name libfaketimeMT.so.1 2>/dev/null | grep -m 1 .; }

start() {
    if pid >/dev/null; then return; fi
    rm -f "$DIR/pid"
    (
        set -m # The node gets a process group of its own, and outlives the shell that started it.
        trap '' HUP
        clock=()
        if [[ -e $DIR/clock ]]; then
            clock=("LD_PRELOAD=$(faketime_library)" "FAKETIME_TIMESTAMP_FILE=$DIR/clock" FAKETIME_CACHE_DURATION=1
                FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME_FORCE_MONOTONIC_FIX=0)
        fi
        env "${clock[@]}" "$KESTREL" node --cluster "$CLUSTER" --id "$ID" --data "$DATA" "$@" >>"$DIR/node.log" 2>&1 &
        node=$!
        set +m
        echo $node >"$DIR/pid"
        wait $node && status=0 || status=$?
        rm -f /dev/shm/{faketime_shm,sem.faketime_sem}_$node # libfaketime leaves these behind when it is killed.
        if [[ -e $DIR/removal ]]; then how="after its removal"; else how="by itself"; fi
        if [[ $(cat "$DIR/pid") == "$node" ]]; then note "stopped $how with status $status"; fi
    ) </dev/null >/dev/null 2>&1 &
    for _ in {1..200}; do pid >/dev/null && break || sleep 0.01; done
}

# Removing the pid file first tells `start` that this end was asked for.
end() {
    local p
    p=$(pid) || return 0
    rm "$DIR/pid"
    kill "-$1" "$p"
    # The process holds its ports and locks until its last thread has gone.
    while [[ $(ls "/proc/$p/task" 2>/dev/null | wc -l) -gt 1 ]] || alive "$p"; do sleep 0.02; done
}

# The node's own lines begin with a date. It is frozen first, since `end` takes some milliseconds to send its signal.
kill_at() {
    local p
    p=$(pid)
    grep -qi "^[0-9].*$1" < <(exec timeout 30 tail -n +1 -f --pid "$p" "$DIR/node.log" 2>/dev/null)
    kill -STOP "$p"
    end KILL
}

# Clients that share the folder go on making files in it, which can make `rm` fail. So it is first moved away.
forget() {
    if [[ -e $(shared) ]]; then mv -T "$(shared)" "$(shared).forgotten"; fi
    rm -rf "$(shared).forgotten" || rm -rf "$(shared).forgotten"
}

exchange() {
    if [[ -e $1 ]]; then mv "$1" "$1.moving"; fi
    if [[ -e $1.aside ]]; then mv "$1.aside" "$1"; fi
    if [[ -e $1.moving ]]; then mv "$1.moving" "$1.aside"; fi
}

discard() {
    nft "add table ip $(table); add chain ip $(table) arriving { type filter hook input priority 0; };
        add rule ip $(table) arriving meta l4proto ${PROTOCOLS:-udp} $* drop"
}

heal() { nft delete table ip "$(table)" 2>/dev/null || true; }

for verb; do
    value=${verb#*=}
    if [[ -e $DIR/release ]]; then KESTREL_JAR=$(cat "$DIR/release") && export KESTREL_JAR; fi
    case $verb in memory | log | can-*) ;; *) note "$verb" ;; esac
    case $verb in
    format) "$KESTREL" format --cluster "$CLUSTER" --id "$ID" --data "$DATA" </dev/null ;;
    start) start ;;
    start=*) read -ra flags <<<"$value" && start "${flags[@]}" ;;
    stop) end TERM ;;
    kill) end KILL ;;
    kill-at=*) kill_at "$value" ;;
    expect-removal) touch "$DIR/removal" ;;
    release=*) echo "$value" >"$DIR/release" ;;
    pause) if p=$(pid); then kill -STOP "$p"; fi ;;
    resume) if p=$(pid); then kill -CONT "$p"; fi ;;
    forget) forget ;;
    unlink-witness) rm "$(shared)"/*.witness ;;
    # The syncs keep a real power loss from undoing these three.
    wipe) rm -rf "$DATA" && sync "$(dirname "$DATA")" ;;
    backup) rm -rf "$DATA.backup" && cp -a "$DATA" "$DATA.backup" && sync "$DATA.backup"{/*,,/..} ;;
    restore) rm -rf "$DATA" && cp -a "$DATA.backup" "$DATA" && sync "$DATA"{/*,,/..} ;;
    swap-host) exchange "$DATA" && exchange "$(shared)" ;;
    garble=*) dd if=/dev/urandom of="$DATA/${value%:*}" bs=1 count=64 seek="${value#*:}" conv=notrunc,nocreat,fsync ;;
    cut=*) truncate --no-create --size "${value#*:}" "$DATA/${value%:*}" ;;
    remove=*) rm "$DATA/$value" ;;
    drop=*) discard ip saddr "$value" ;;
    lose=*) discard numgen random mod 100 "<" "$value" ;;
    isolate=*) for side in sport dport; do PROTOCOLS="{ udp, tcp }" discard th "$side" "$value"; done ;;
    heal) heal ;;
    clock=*) echo "$value" >"$DIR/clock.next" && mv "$DIR/clock.next" "$DIR/clock" ;;
    verify) "$KESTREL" verify --data "$DATA" </dev/null ;;
    memory) awk '/^RssAnon/ { print $2 }' "/proc/$(pid)/status" ;;
    log) cat "$DIR/node.log" ;;
    can-drop) nft list tables >/dev/null ;;
    can-set-clock) faketime_library >/dev/null ;;
    clean)
        end KILL
        heal
        rm -rf "$DATA"{,.backup,.aside} "$(shared)"{,.aside}
        if [[ $(shared_root) == */kestrel-audit-* ]]; then rm -rf "$(shared_root)"; fi
        rm -f "$DIR"/{cluster.toml,node.key,revoked-keys,node.log,pid,hosts,clock,removal,release}
        rmdir "$DIR" 2>/dev/null || true
        ;;
    *) echo "node.sh: unknown verb $verb" >&2 && exit 2 ;;
    esac
done
