<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.kinetra</groupId>
    <artifactId>kinetra-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>kinetra-harness</artifactId>
  <description>Runs scenarios on real node processes.</description>


  <dependencies>
    <dependency><groupId>io.kinetra</groupId><artifactId>kinetra-node</artifactId></dependency>
    <dependency><groupId>io.kinetra</groupId><artifactId>kinetra-workload</artifactId></dependency>
    <dependency><groupId>io.kinetra</groupId><artifactId>kinetra-verify</artifactId></dependency>
    <dependency><groupId>org.slf4j</groupId><artifactId>slf4j-simple</artifactId><scope>test</scope></dependency>
  </dependencies>
</project>
