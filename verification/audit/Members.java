import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.client.Block;
import io.kestrel.client.Cluster;
import io.kestrel.client.GroupMember;
import io.kestrel.client.Message;
import io.kestrel.client.Subscriber;
import io.kestrel.client.SubscriptionGroup;
import io.kestrel.client.Via;
import io.kestrel.client.os.ClusterFile;
import io.kestrel.client.os.Hosts;
import io.kestrel.client.os.KeyFile;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;

/**
 * One group, whose members print each message, and why they ended, as lines of JSON. The arguments are the cluster file, a key, a
 * {@link Via}, and NAME:POSITION:CLIENTS for each member. One with no clients takes blocks. Given a position on its input, the program
 * ends once every member has passed that or ended.
 */
public final class Members {
    public static void main(String[] args) throws IOException, InterruptedException {
        Cluster cluster = ClusterFile.read(Path.of(args[0]));
        Subscriber.Options options = new Subscriber.Options(Via.valueOf(args[2]), List.of());
        try (var group = new SubscriptionGroup(Hosts.of(cluster), cluster, KeyFile.read(Path.of(args[1])), options)) {
            List<Printer> printers = new ArrayList<>();
            for (String member : Arrays.copyOfRange(args, 3, args.length)) {
                String[] fields = member.split(":", -1);
                Printer printer = fields[2].isEmpty() ? new BlockPrinter(fields[0]) : new Printer(fields[0]);
                printer.seat = group.join(From.position(Long.parseLong(fields[1])), filter(fields[2]), printer);
                printers.add(printer);
            }
            long last = Long.parseLong(new BufferedReader(new InputStreamReader(System.in, UTF_8)).readLine());
            while (printers.stream().anyMatch(printer -> !printer.hasEnded && printer.seat.position() <= last)) {
                Thread.sleep(10);
            }
        }
    }

    private static Filter filter(String clients) {
        Filter filter = clients.isEmpty() ? Filter.ALL : Filter.NONE;
        for (String client : clients.isEmpty() ? new String[0] : clients.split(",")) {
            filter = filter.orClient(Integer.parseInt(client));
        }
        return filter;
    }

    private static class Printer implements GroupMember.Handler {
        final String name;
        GroupMember seat;
        volatile boolean hasEnded;

        Printer(String name) {
            this.name = name;
        }

        @Override
        public void onMessage(Message message) {
            System.out.println(("{'member':'%s','position':%d,'client':%d,'seq':%d,'payload':'%s'}".replace('\'', '"'))
                    .formatted(
                            name,
                            message.position(),
                            message.client(),
                            message.seq(),
                            Base64.getEncoder().encodeToString(message.bytes())));
        }

        @Override
        public void onFailure(RuntimeException why) {
            String reason = String.valueOf(why.getMessage()).replaceAll("[\"\\\\\\n]", " ");
            System.out.println("{\"member\":\"" + name + "\",\"event\":\"ended\",\"reason\":\"" + reason + "\"}");
            hasEnded = true;
        }
    }

    private static final class BlockPrinter extends Printer implements GroupMember.BlockHandler {
        BlockPrinter(String name) {
            super(name);
        }

        @Override
        public void onBlock(Block block) {
            block.forEach(super::onMessage);
        }
    }
}
