<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.sablewire</groupId>
    <artifactId>sablewire</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>sablewire-system-tests</artifactId>

  <properties>
    <allowed.modules>*:sablewire-core,*:sablewire-runtime,*:sablewire-zonedb,*:sablewire-changelog,*:sablewire-store-client,*:sablewire-api,*:sablewire-builder,*:sablewire-edge,*:sablewire-cli,*:sablewire-benchmarks</allowed.modules>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.sablewire</groupId>
      <artifactId>sablewire-benchmarks</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.awaitility</groupId>
      <artifactId>awaitility</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.sablewire</groupId>
      <artifactId>sablewire-store-client</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <systemPropertyVariables>
            <sablewire.home>${project.basedir}/..</sablewire.home>
          </systemPropertyVariables>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
