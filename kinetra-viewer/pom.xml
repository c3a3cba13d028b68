<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.kinetra</groupId>
    <artifactId>kinetra-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>kinetra-viewer</artifactId>
  <description>Explains a stored trace, as text and in a browser.</description>

  <dependencies>
    <dependency><groupId>io.kinetra</groupId><artifactId>kinetra-verify</artifactId></dependency>
    <dependency><groupId>io.kinetra</groupId><artifactId>kinetra-sim</artifactId><scope>test</scope></dependency>
  </dependencies>
</project>
