<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.kinetra</groupId>
    <artifactId>kinetra-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>kinetra-replay</artifactId>
  <description>Re-executes recordings, merges them into a trace and infers a scenario from them.</description>


  <dependencies>
    <dependency><groupId>io.kinetra</groupId><artifactId>kinetra-node</artifactId></dependency>
    <dependency><groupId>io.kinetra</groupId><artifactId>kinetra-verify</artifactId></dependency>
    <dependency><groupId>org.slf4j</groupId><artifactId>slf4j-simple</artifactId><scope>test</scope></dependency>
    <dependency><groupId>io.kinetra</groupId><artifactId>kinetra-sim</artifactId></dependency>
    <dependency><groupId>io.kinetra</groupId><artifactId>kinetra-store</artifactId><scope>test</scope></dependency>
  </dependencies>
</project>
