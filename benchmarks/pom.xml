<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.sablewire</groupId>
    <artifactId>sablewire</artifactId>
    <version>1.0.0</version>
  </parent>
  <artifactId>sablewire-benchmarks</artifactId>

  <properties>
    <allowed.modules>*:sablewire-core,*:sablewire-runtime,*:sablewire-failover,*:sablewire-zonedb,*:sablewire-changelog,*:sablewire-store-client,*:sablewire-api,*:sablewire-builder,*:sablewire-edge,*:sablewire-checker,*:sablewire-launcher,*:sablewire-cli</allowed.modules>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.sablewire</groupId>
      <artifactId>sablewire-cli</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
