<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.kinetra</groupId>
    <artifactId>kinetra-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>kinetra-testkit</artifactId>
  <description>A JUnit 5 extension that tests an application's actors in the simulator.</description>

  <dependencies>
    <dependency><groupId>io.kinetra</groupId><artifactId>kinetra-sim</artifactId></dependency>
    <dependency><groupId>io.kinetra</groupId><artifactId>kinetra-store</artifactId></dependency>
    <dependency><groupId>org.junit.jupiter</groupId><artifactId>junit-jupiter</artifactId><scope>compile</scope></dependency>
    <dependency><groupId>org.junit.platform</groupId><artifactId>junit-platform-launcher</artifactId><scope>test</scope></dependency>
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
            <configuration><outputDirectory>${launcher.directory}/testkit</outputDirectory></configuration>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
