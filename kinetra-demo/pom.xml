<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.kinetra</groupId>
    <artifactId>kinetra-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>kinetra-demo</artifactId>
  <description>Plays the example game on a local cluster while nodes fail.</description>


  <dependencies>
    <dependency><groupId>io.kinetra</groupId><artifactId>kinetra-cli</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.kinetra</groupId><artifactId>match-backend</artifactId></dependency>
  </dependencies>

  <profiles>
    <!-- Puts the demo and the example game below the command's jars, off the class path of nodes. -->
    <profile>
      <id>launcher</id>
      <activation><property><name>launcher.directory</name></property></activation>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-jar-plugin</artifactId>
            <configuration><outputDirectory>${launcher.directory}/demo</outputDirectory></configuration>
          </plugin>
          <plugin>
            <artifactId>maven-dependency-plugin</artifactId>
            <executions>
              <execution>
                <phase>package</phase>
                <goals><goal>copy-dependencies</goal></goals>
                <configuration>
                  <includeArtifactIds>match-backend</includeArtifactIds>
                  <outputDirectory>${launcher.directory}/demo</outputDirectory>
                </configuration>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
