<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.kinetra</groupId>
    <artifactId>kinetra-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>kinetra-opentelemetry</artifactId>
  <description>Records a node's spans with the application's OpenTelemetry SDK.</description>

  <properties>
    <opentelemetry.version>1.68.0</opentelemetry.version>
  </properties>

  <dependencies>
    <dependency><groupId>io.kinetra</groupId><artifactId>kinetra-core</artifactId></dependency>
    <dependency><groupId>io.opentelemetry</groupId><artifactId>opentelemetry-api</artifactId><version>${opentelemetry.version}</version></dependency>
    <dependency><groupId>io.kinetra</groupId><artifactId>kinetra-client</artifactId><version>${project.version}</version><scope>test</scope></dependency>
    <dependency><groupId>io.kinetra</groupId><artifactId>kinetra-gateway</artifactId><scope>test</scope></dependency>
    <dependency><groupId>io.opentelemetry</groupId><artifactId>opentelemetry-sdk</artifactId><version>${opentelemetry.version}</version><scope>test</scope></dependency>
    <dependency><groupId>io.opentelemetry</groupId><artifactId>opentelemetry-exporter-otlp</artifactId><version>${opentelemetry.version}</version><scope>test</scope></dependency>
    <dependency><groupId>io.opentelemetry.proto</groupId><artifactId>opentelemetry-proto</artifactId><version>1.11.0-alpha</version><scope>test</scope></dependency>
  </dependencies>

  <profiles>
    <!-- Puts this jar where `./kinetra package` finds it, off the command's class path. -->
    <profile>
      <id>launcher</id>
      <activation><property><name>launcher.directory</name></property></activation>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-jar-plugin</artifactId>
            <configuration><outputDirectory>${launcher.directory}/opentelemetry</outputDirectory></configuration>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
