<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.kinetra</groupId>
    <artifactId>kinetra-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>kinetra-sim</artifactId>
  <description>The seeded in-memory fabric, scheduler and virtual clock.</description>

  <!-- These tests use virtual time and no ports, so classes run side by side: one JVM for each 8 cores. -->
  <properties><forkCount>0.125C</forkCount></properties>

  <dependencies>
    <dependency><groupId>io.kinetra</groupId><artifactId>kinetra-workload</artifactId></dependency>
    <dependency><groupId>io.kinetra</groupId><artifactId>kinetra-verify</artifactId></dependency>
  </dependencies>

  <profiles>
    <!-- Each planted bug loads a copy of the product, and eleven copies fill the default code cache. -->
    <profile>
      <id>planted-bugs</id>
      <activation><property><name>plantedBugs</name></property></activation>
      <properties>
        <argLine>-XX:ReservedCodeCacheSize=2000m -XX:+UseParallelGC -XX:MaxInlineLevel=5 -XX:InlineSmallCode=1000</argLine>
      </properties>
    </profile>
  </profiles>
</project>
