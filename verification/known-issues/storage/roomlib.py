from s3lib import *
MIB = 1 << 20


def files(c, n, kind="segment"):
    return sorted(int(name[:16], 16) // MIB for name in os.listdir(c.data(n)) if name.endswith("." + kind))


def span(c, n):
    own, aside = files(c, n), files(c, n, "aside")
    return "node %d: segments %s..%s (%d), %d aside, %d KiB free" % (n, own and own[0], own and own[-1], len(own), len(aside), c.free(n) >> 10)


def stray(c, n):
    subprocess.run("cat /dev/zero >>%s/stray" % c.data(n), shell=True, stderr=subprocess.DEVNULL)


def lead(c, n):
    for _ in range(5):
        if c.leader() == n:
            return
        c.run("step-down", "--to", n)
    raise Harness("node %d does not lead" % n)


def ext4(c, mib):
    for n in range(c.size):
        os.mkdir(c.data(n))
        image = c.data(n) + ".img"
        subprocess.run("truncate -s %dM %s && mkfs.ext4 -q -m0 -b4096 %s && mount -o loop %s %s && rmdir %s/lost+found" % (mib, image, image, image, c.data(n), c.data(n)), shell=True, check=True)
        c.mounts.append(c.data(n))
    return c
