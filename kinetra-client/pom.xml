<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.kinetra</groupId>
    <artifactId>kinetra-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>kinetra-client</artifactId>
  <description>Calls and watches actors through a gateway, from a process that is no member.</description>

  <dependencies>
    <dependency><groupId>io.kinetra</groupId><artifactId>kinetra-protocol</artifactId></dependency>
    <!-- Only JsonCodec uses Jackson, so a program with its own codecs may exclude it. -->
    <dependency><groupId>com.fasterxml.jackson.core</groupId><artifactId>jackson-databind</artifactId></dependency>
    <dependency><groupId>com.fasterxml.jackson.datatype</groupId><artifactId>jackson-datatype-jdk8</artifactId><version>2.23.0</version></dependency>
    <dependency><groupId>com.fasterxml.jackson.datatype</groupId><artifactId>jackson-datatype-jsr310</artifactId><version>2.23.0</version></dependency>
    <dependency><groupId>io.kinetra</groupId><artifactId>kinetra-gateway</artifactId><scope>test</scope></dependency>
    <dependency><groupId>org.slf4j</groupId><artifactId>slf4j-simple</artifactId><scope>test</scope></dependency>
  </dependencies>

  <profiles>
    <!-- Collects this jar and its dependencies for `./kinetra package`, off the command's class path. -->
    <profile>
      <id>launcher</id>
      <activation><property><name>launcher.directory</name></property></activation>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-jar-plugin</artifactId>
            <configuration><outputDirectory>${launcher.directory}/client</outputDirectory></configuration>
          </plugin>
          <plugin>
            <artifactId>maven-dependency-plugin</artifactId>
            <executions>
              <execution>
                <phase>package</phase>
                <goals><goal>copy-dependencies</goal></goals>
                <configuration>
                  <includeScope>runtime</includeScope>
                  <!-- Only the tests' gateway uses Netty, whose BOM raises some jars to the scope runtime. -->
                  <excludeGroupIds>io.netty</excludeGroupIds>
                  <outputDirectory>${launcher.directory}/client</outputDirectory>
                </configuration>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
