<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.kinetra</groupId>
    <artifactId>kinetra-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>kinetra-workload</artifactId>
  <description>The load that a scenario puts on a cluster, written on the actor API.</description>

  <dependencies>
    <dependency><groupId>io.kinetra</groupId><artifactId>kinetra-trace</artifactId></dependency>
    <dependency><groupId>io.kinetra</groupId><artifactId>kinetra-store</artifactId></dependency>
    <dependency><groupId>io.kinetra</groupId><artifactId>kinetra-events</artifactId></dependency>
  </dependencies>
</project>
