package io.kestrel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Where a real node gets its credentials. One server on loopback plays S3, STS, single sign-on and a container's endpoint. */
class S3CredentialsIT {
    private static final String ROLE = "arn:aws:iam::000000000000:role/archive";
    private static final Pattern S3_SIGNATURE = Pattern.compile("Credential=([^/]+)/\\d+/[^/]+/s3/");

    private final Map<String, String> environment = new HashMap<>();
    private final List<String> keysUsed = new CopyOnWriteArrayList<>();
    private final AtomicInteger refusals = new AtomicInteger();

    @TempDir
    Path home;

    private volatile boolean refusesRoles;
    private HttpServer server;

    @BeforeEach
    void start() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::answer);
        server.start();
        Files.createDirectories(home.resolve(".aws/sso/cache"));
        environment.put("HOME", home.toString());
        environment.put("AWS_EC2_METADATA_DISABLED", "true");
        environment.put("AWS_REGION", "us-east-1");
        environment.put("AWS_ENDPOINT_URL", endpoint());
        environment.put("AWS_CONTAINER_CREDENTIALS_FULL_URI", endpoint() + "/container");
    }

    @AfterEach
    void stop() {
        server.stop(0);
    }

    @Test
    void nodeUsesItsContainersRoleIfNothingElseIsSetUp() throws IOException {
        assertThat(keysOfANode()).containsOnly("container");
    }

    @Test
    void nodeUsesAWebIdentity() throws IOException {
        setUpWebIdentity();

        assertThat(keysOfANode()).containsOnly("AssumeRoleWithWebIdentity");
    }

    @Test
    void nodeAssumesTheRoleOfItsProfile() throws IOException {
        setUpRoleInProfile();

        assertThat(keysOfANode()).containsOnly("AssumeRole");
    }

    @Test
    void nodeUsesASingleSignOnSession() throws Exception {
        Files.writeString(home.resolve(".aws/config"), """
                [default]
                sso_session = venue
                sso_account_id = 0
                sso_role_name = archive
                [sso-session venue]
                sso_region = us-east-1
                sso_start_url = %s
                """.formatted(endpoint()));
        String cacheKey =
                HexFormat.of().formatHex(MessageDigest.getInstance("SHA-1").digest("venue".getBytes(UTF_8)));
        Files.writeString(
                home.resolve(".aws/sso/cache/" + cacheKey + ".json"),
                json("{'accessToken':'t','expiresAt':'2999-01-01T00:00:00Z'}"));

        assertThat(keysOfANode()).containsOnly("sso");
    }

    @Test
    void nodeWhoseWebIdentityIsRefusedDoesNotActUnderTheHostsRole() throws IOException {
        setUpWebIdentity();
        refusesRoles = true;

        assertThat(keysOfANode()).isEmpty();
    }

    @Test
    void nodeWhoseProfilesRoleIsRefusedDoesNotActUnderTheHostsRole() throws IOException {
        setUpRoleInProfile();
        refusesRoles = true;

        assertThat(keysOfANode()).isEmpty();
    }

    @Test
    void nodeWaitsForTheFileOfANamedProfileAndDoesNotActUnderTheHostsRole() throws IOException {
        environment.put("AWS_PROFILE", "venue");
        try (ProcessCluster cluster = plannedCluster();
                Run node = startNode(cluster)) {
            Run.until(
                    "a request or a warning",
                    () -> !keysUsed.isEmpty() || node.stderr().contains("'venue'"));
            Files.writeString(
                    home.resolve(".aws/credentials"), "[venue]\naws_access_key_id = late\naws_secret_access_key = s\n");
            Run.until("a request", () -> !keysUsed.isEmpty());
        }
        assertThat(keysUsed).containsOnly("late");
    }

    private void setUpWebIdentity() throws IOException {
        environment.put("AWS_ROLE_ARN", ROLE);
        environment.put(
                "AWS_WEB_IDENTITY_TOKEN_FILE",
                Files.writeString(home.resolve("token"), "token").toString());
    }

    private void setUpRoleInProfile() throws IOException {
        Files.writeString(home.resolve(".aws/config"), """
                [default]
                role_arn = %s
                source_profile = keys
                [profile keys]
                aws_access_key_id = source
                aws_secret_access_key = s
                """.formatted(ROLE));
    }

    /** The access keys with which a node signs its first requests to S3; none if it is refused a role again and again. */
    private List<String> keysOfANode() throws IOException {
        try (ProcessCluster cluster = plannedCluster();
                Run _ = startNode(cluster)) {
            Run.until("a request", () -> !keysUsed.isEmpty() || refusals.get() > 30);
        }
        return keysUsed;
    }

    private ProcessCluster plannedCluster() throws IOException {
        return ProcessCluster.planned(3, "cold_store=s3://archive/orders", "cold_endpoint=" + endpoint());
    }

    private Run startNode(ProcessCluster cluster) throws IOException {
        ProcessBuilder node = Run.launcher("node", "--cluster", cluster.file, "--id=0", "--data", cluster.data(0));
        node.environment().keySet().removeIf(name -> name.matches("AWS_.*|(?i:.*_proxy)"));
        node.environment().putAll(environment);
        return new Run(cluster.folder, node);
    }

    private String endpoint() {
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    private void answer(HttpExchange call) throws IOException {
        Matcher signature =
                S3_SIGNATURE.matcher(String.valueOf(call.getRequestHeaders().getFirst("Authorization")));
        String action = new String(call.getRequestBody().readAllBytes(), UTF_8).replaceAll("Action=(\\w+).*", "$1");
        String path = call.getRequestURI().getPath();
        if (signature.find()) {
            keysUsed.add(signature.group(1));
            reply(call, 503, "<Error/>");
        } else if (path.equals("/container")) {
            reply(
                    call,
                    200,
                    json("{'AccessKeyId':'container','SecretAccessKey':'s','Expiration':'2099-01-01T00:00:00Z'}"));
        } else if (path.equals("/federation/credentials")) {
            reply(
                    call,
                    200,
                    json(
                            "{'roleCredentials':{'accessKeyId':'sso','secretAccessKey':'s','sessionToken':'t','expiration':4000000000000}}"));
        } else if (refusesRoles) {
            refusals.incrementAndGet();
            reply(call, 403, "<ErrorResponse><Error><Code>AccessDenied</Code></Error></ErrorResponse>");
        } else {
            reply(call, 200, """
                    <%1$sResponse><%1$sResult><Credentials>
                    <AccessKeyId>%1$s</AccessKeyId><SecretAccessKey>s</SecretAccessKey>
                    <SessionToken>t</SessionToken><Expiration>2099-01-01T00:00:00Z</Expiration>
                    </Credentials></%1$sResult></%1$sResponse>
                    """.formatted(action));
        }
    }

    private static String json(String withSingleQuotes) {
        return withSingleQuotes.replace('\'', '"');
    }

    private static void reply(HttpExchange call, int status, String body) throws IOException {
        try (call) {
            call.sendResponseHeaders(status, body.length());
            call.getResponseBody().write(body.getBytes(UTF_8));
        }
    }
}
