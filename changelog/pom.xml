<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.sablewire</groupId>
    <artifactId>sablewire</artifactId>
    <version>1.0.0</version>
  </parent>
  <artifactId>sablewire-changelog</artifactId>

  <properties>
    <allowed.modules>*:sablewire-core,*:sablewire-runtime</allowed.modules>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.sablewire</groupId>
      <artifactId>sablewire-runtime</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
