<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.kinetra</groupId>
    <artifactId>kinetra-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>kinetra-events</artifactId>
  <description>The actors through which a server reaches players: topics, revocations and presence.</description>

  <dependencies>
    <dependency><groupId>io.kinetra</groupId><artifactId>kinetra-store</artifactId></dependency>
  </dependencies>
</project>
