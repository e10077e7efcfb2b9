package io.kestrel.client.os;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.Settings.ColdStore;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ColdStoreListTest {
    @TempDir
    Path folder;

    @Test
    void singleValueIsOneStore() {
        assertThat(writeAndRead("/mnt/a,b", "")).containsExactly(new ColdStore("/mnt/a,b", "", ""));
    }

    @Test
    void listIsWrittenAsAnArrayAndPairedWithItsEndpoints() {
        assertThat(writeAndRead("[\"s3://b/p\", 's3://b/p']", "[\"\", \"http://other\"]"))
                .containsExactly(new ColdStore("s3://b/p", "", ""), new ColdStore("s3://b/p", "http://other", ""));
        assertThat(folder.resolve(ClusterFile.NAME)).content().contains("\ncold_store = [\"s3://b/p\"");
    }

    @Test
    void singleEndpointAppliesToEveryStore() {
        assertThat(writeAndRead("[\"s3://a\", \"s3://b\"]", "http://one"))
                .extracting(ColdStore::endpoint)
                .containsExactly("http://one", "http://one");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            s3://a/x,s3://b/y          | ''           | write a list as
            [/a, /b]                   | ''           | write a list as
            ["/a", 7]                  | ''           | write a list as
            ["/a", "b"]                | ''           | absolute path
            ["/a", ""]                 | ''           | absolute path
            ["/a", "//a/./"]           | ''           | same store twice
            ["/a","/b","/c","/d","/e"] | ''           | at most 4
            ["s3://a", "s3://b"]       | ["http://x"] | as long as cold_store
            """)
    void mistakenListIsRefusedWithItsCause(String stores, String endpoints, String cause) {
        assertThatThrownBy(() -> writeAndRead(stores, endpoints)).hasMessageContaining(cause);
    }

    private List<ColdStore> writeAndRead(String stores, String endpoints) {
        Path file = folder.resolve(ClusterFile.NAME);
        List<String> nodes = List.of("127.0.0.1:7000", "127.0.0.1:7100", "127.0.0.1:7200");
        ClusterFile.write(file, 1, nodes, List.of(), Map.of("cold_store", stores, "cold_endpoint", endpoints));
        return ClusterFile.read(file).settings().cold().stores();
    }
}
