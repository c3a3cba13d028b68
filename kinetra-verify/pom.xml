<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.kinetra</groupId>
    <artifactId>kinetra-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>kinetra-verify</artifactId>
  <description>The checkers of the promises, their report, and the index of a checked trace.</description>

  <dependencies>
    <dependency><groupId>io.kinetra</groupId><artifactId>kinetra-trace</artifactId></dependency>
    <dependency><groupId>io.kinetra</groupId><artifactId>kinetra-workload</artifactId><scope>test</scope></dependency>
  </dependencies>
</project>
