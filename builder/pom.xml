<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.sablewire</groupId>
    <artifactId>sablewire</artifactId>
    <version>1.0.0</version>
  </parent>
  <artifactId>sablewire-builder</artifactId>

  <properties>
    <allowed.modules>*:sablewire-core,*:sablewire-runtime,*:sablewire-zonedb,*:sablewire-changelog,*:sablewire-store-client</allowed.modules>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.sablewire</groupId>
      <artifactId>sablewire-zonedb</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.sablewire</groupId>
      <artifactId>sablewire-changelog</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.sablewire</groupId>
      <artifactId>sablewire-store-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.sablewire</groupId>
      <artifactId>sablewire-core</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
