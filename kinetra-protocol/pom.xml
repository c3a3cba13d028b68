<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.kinetra</groupId>
    <artifactId>kinetra-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>kinetra-protocol</artifactId>
  <description>The frames of the binary client protocol.</description>

  <dependencies>
    <dependency><groupId>com.fasterxml.jackson.core</groupId><artifactId>jackson-databind</artifactId><scope>test</scope></dependency>
  </dependencies>
</project>
