<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.kinetra</groupId>
    <artifactId>kinetra-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>kinetra-scenario</artifactId>
  <description>Scenario files and their fault timelines, for both transports.</description>

  <dependencies>
    <dependency><groupId>io.kinetra</groupId><artifactId>kinetra-core</artifactId></dependency>
    <dependency><groupId>io.kinetra</groupId><artifactId>kinetra-config</artifactId></dependency>
    <dependency><groupId>com.fasterxml.jackson.core</groupId><artifactId>jackson-databind</artifactId></dependency>
  </dependencies>
</project>
