<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.kinetra</groupId>
    <artifactId>kinetra-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>kinetra-recording</artifactId>
  <description>The flight recorder, and the format of its files.</description>

  <dependencies>
    <dependency><groupId>io.kinetra</groupId><artifactId>kinetra-core</artifactId></dependency>
    <dependency><groupId>io.kinetra</groupId><artifactId>kinetra-config</artifactId></dependency>
    <dependency><groupId>com.esotericsoftware</groupId><artifactId>kryo</artifactId></dependency>
    <dependency><groupId>org.slf4j</groupId><artifactId>slf4j-api</artifactId></dependency>
  </dependencies>
</project>
