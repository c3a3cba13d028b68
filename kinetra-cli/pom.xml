<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.kinetra</groupId>
    <artifactId>kinetra-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>kinetra-cli</artifactId>
  <description>The kinetra command.</description>


  <dependencies>
    <dependency><groupId>io.kinetra</groupId><artifactId>kinetra-sim</artifactId></dependency>
    <dependency><groupId>io.kinetra</groupId><artifactId>kinetra-node</artifactId></dependency>
    <dependency><groupId>io.kinetra</groupId><artifactId>kinetra-gateway</artifactId></dependency>
    <dependency><groupId>io.kinetra</groupId><artifactId>kinetra-harness</artifactId></dependency>
    <dependency><groupId>io.kinetra</groupId><artifactId>kinetra-store</artifactId></dependency>
    <dependency><groupId>io.kinetra</groupId><artifactId>kinetra-viewer</artifactId></dependency>
    <dependency><groupId>io.kinetra</groupId><artifactId>kinetra-replay</artifactId></dependency>
    <dependency><groupId>info.picocli</groupId><artifactId>picocli</artifactId></dependency>
    <dependency><groupId>org.slf4j</groupId><artifactId>slf4j-simple</artifactId></dependency>
    <dependency><groupId>com.tngtech.archunit</groupId><artifactId>archunit</artifactId></dependency>
  </dependencies>

  <profiles>
    <!-- Collects the command's jars in the directory that ./kinetra passes. -->
    <profile>
      <id>launcher</id>
      <activation><property><name>launcher.directory</name></property></activation>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-jar-plugin</artifactId>
            <configuration><outputDirectory>${launcher.directory}</outputDirectory></configuration>
          </plugin>
          <plugin>
            <artifactId>maven-dependency-plugin</artifactId>
            <executions>
              <execution>
                <phase>package</phase>
                <goals><goal>copy-dependencies</goal></goals>
                <configuration>
                  <includeScope>runtime</includeScope>
                  <outputDirectory>${launcher.directory}</outputDirectory>
                </configuration>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
