<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.kestrel</groupId>
    <artifactId>kestrel</artifactId>
    <version>0.4.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>kestrel-client</artifactId>
  <description>The public API: Publisher and Subscriber.</description>

  <dependencies>
    <dependency>
      <groupId>io.kestrel</groupId>
      <artifactId>kestrel-log</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.kestrel</groupId>
      <artifactId>kestrel-transport</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.dataformat</groupId>
      <artifactId>jackson-dataformat-toml</artifactId>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin><artifactId>maven-source-plugin</artifactId></plugin>
      <plugin>
        <!-- One Javadoc for the whole API, with the few types that it takes from other modules. -->
        <artifactId>maven-javadoc-plugin</artifactId>
        <version>3.12.0</version>
        <executions>
          <execution>
            <phase>${release.phase}</phase>
            <goals><goal>jar</goal></goals>
            <configuration>
              <doclint>none</doclint>
              <quiet>true</quiet>
              <use>false</use>
              <bottom>Kestrel ${project.version}</bottom>
              <detectOfflineLinks>false</detectOfflineLinks>
              <sourcepath>src/main/java:../log/src/main/java:../transport/src/main/java</sourcepath>
              <sourceFileExcludes>
                <exclude>io/kestrel/client/feed/**</exclude>
                <exclude>io/kestrel/client/publish/**</exclude>
                <exclude>io/kestrel/client/subscribe/**</exclude>
              </sourceFileExcludes>
              <sourceFileIncludes>
                <include>io/kestrel/client/**/*.java</include>
                <include>io/kestrel/log/Filter.java</include>
                <include>io/kestrel/log/From.java</include>
                <include>io/kestrel/log/Topic.java</include>
                <include>io/kestrel/transport/Host.java</include>
                <include>io/kestrel/transport/Key.java</include>
                <include>io/kestrel/transport/Network.java</include>
              </sourceFileIncludes>
              <additionalJOption>-J-XX:TieredStopAtLevel=1</additionalJOption>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
