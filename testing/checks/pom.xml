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

  <artifactId>kestrel-checks</artifactId>
  <description>Tests across the modules: runs of the simulator, hostile input, fuzzing, memory ordering and the architecture.</description>

  <properties>
    <tests.parallel>true</tests.parallel>
    <tests.memory>-XX:+UseParallelGC -XX:+UseTransparentHugePages -XX:InitialRAMPercentage=5 -XX:MaxRAMPercentage=45 ${lowest.priority}</tests.memory>
    <!-- The simulator has no deadlines, so it takes only the cores that the tests of real processes leave. -->
    <lowest.priority>-XX:-PrintWarnings -XX:ThreadPriorityPolicy=1 -XX:JavaPriority5_To_OSPriority=19 -XX:JavaPriority9_To_OSPriority=19</lowest.priority>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.kestrel</groupId>
      <artifactId>kestrel-outputs</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.kestrel</groupId>
      <artifactId>kestrel-sim</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.code-intelligence</groupId>
      <artifactId>jazzer-junit</artifactId>
      <version>0.30.0</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.openjdk.jcstress</groupId>
      <artifactId>jcstress-core</artifactId>
      <version>0.16</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <skipIfEmpty>true</skipIfEmpty>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <configuration>
          <annotationProcessorPaths combine.children="append">
            <path>
              <groupId>org.openjdk.jcstress</groupId>
              <artifactId>jcstress-core</artifactId>
              <version>0.16</version>
            </path>
          </annotationProcessorPaths>
          <compilerArgs combine.children="append">
            <!-- The harnesses that jcstress generates are not ours to mend. -->
            <arg>-Xlint:-processing,-options,-rawtypes,-unchecked,-cast</arg>
          </compilerArgs>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <systemPropertyVariables>
            <slf4j.provider>io.kestrel.sim.world.TraceLogging</slf4j.provider>
            <slf4j.internal.verbosity>WARN</slf4j.internal.verbosity>
            <!-- A fuzzed cluster file must not send its host names to a name server. -->
            <jdk.net.hosts.file>/dev/null</jdk.net.hosts.file>
          </systemPropertyVariables>
        </configuration>
        <executions>
          <execution>
            <id>default-test</id>
            <configuration>
              <groups>!jazzer</groups>
            </configuration>
          </execution>
          <execution>
            <!-- The fuzzer instruments the code under test, which would slow every other test in its JVM. -->
            <id>fuzz</id>
            <goals><goal>test</goal></goals>
            <configuration>
              <groups>jazzer</groups>
              <properties combine.self="override"/>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
