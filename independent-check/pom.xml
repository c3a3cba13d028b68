<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.kinetra</groupId>
    <artifactId>kinetra-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>independent-check</artifactId>
  <description>The actors that the independent check calls.</description>
  <dependencies>
    <dependency><groupId>io.kinetra</groupId><artifactId>kinetra-gateway</artifactId></dependency>
    <dependency><groupId>io.kinetra</groupId><artifactId>kinetra-store</artifactId></dependency>
  </dependencies>
</project>
