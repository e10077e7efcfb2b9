<?xml version="1.0" encoding="UTF-8"?>
<!-- What a host needs besides a JDK. The launcher runs lib/kestrel.jar if that is beside it, and never builds. -->
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0">
  <id>release</id>
  <formats><format>tar.gz</format></formats>
  <baseDirectory>kestrel-${project.version}</baseDirectory>
  <files>
    <file>
      <source>../kestrel</source>
      <fileMode>0755</fileMode>
    </file>
    <file>
      <source>${project.build.directory}/release/kestrel.jar</source>
      <outputDirectory>lib</outputDirectory>
    </file>
    <file>
      <source>../README.md</source>
    </file>
  </files>
  <fileSets>
    <fileSet>
      <directory>../docs</directory>
      <outputDirectory>docs</outputDirectory>
    </fileSet>
    <fileSet>
      <directory>../ops</directory>
      <outputDirectory>ops</outputDirectory>
      <includes><include>*.*</include></includes>
    </fileSet>
    <fileSet>
      <directory>../examples/python</directory>
      <outputDirectory>examples/python</outputDirectory>
      <fileMode>0755</fileMode>
    </fileSet>
  </fileSets>
</assembly>
