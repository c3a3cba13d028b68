<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.kinetra</groupId>
    <artifactId>kinetra-parent</artifactId>
    <version>0.2.0</version>
  </parent>
  <artifactId>kinetra-sim</artifactId>
  <description>The seeded in-memory fabric, scheduler and virtual clock.</description>

  <!-- These tests use virtual time and no ports, so classes run side by side: one JVM for each 8 cores. -->
  <properties><forkCount>0.125C</forkCount></properties>

  <dependencies>
    <dependency><groupId>io.kinetra</groupId><artifactId>kinetra-workload</artifactId></dependency>
    <dependency><groupId>io.kinetra</groupId><artifactId>kinetra-verify</artifactId></dependency>
  </dependencies>
</project>
