<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.kinetra</groupId>
    <artifactId>kinetra-parent</artifactId>
    <version>0.4.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>client-conformance</artifactId>
  <description>The actors that the clients' conformance suite calls, and its adapter for the Java client.</description>
  <properties>
    <maven.install.skip>true</maven.install.skip>
  </properties>
  <dependencies>
    <dependency><groupId>io.kinetra</groupId><artifactId>kinetra-gateway</artifactId></dependency>
    <dependency><groupId>io.kinetra</groupId><artifactId>kinetra-store</artifactId></dependency>
    <dependency><groupId>io.kinetra</groupId><artifactId>kinetra-client</artifactId><version>${project.version}</version></dependency>
  </dependencies>
</project>
