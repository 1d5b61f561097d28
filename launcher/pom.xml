<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.sablewire</groupId>
    <artifactId>sablewire</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>sablewire-launcher</artifactId>

  <properties>
    <allowed.modules>*:sablewire-core,*:sablewire-runtime,*:sablewire-failover,*:sablewire-changelog</allowed.modules>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.sablewire</groupId>
      <artifactId>sablewire-failover</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.sablewire</groupId>
      <artifactId>sablewire-changelog</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.bouncycastle</groupId>
      <artifactId>bcpkix-jdk18on</artifactId>
      <version>1.87</version>
    </dependency>
    <!-- The broker, which local clusters and generated deployments run. -->
    <dependency>
      <groupId>org.apache.kafka</groupId>
      <artifactId>kafka_2.13</artifactId>
      <version>${kafka.version}</version>
    </dependency>
    <dependency>
      <groupId>org.apache.kafka</groupId>
      <artifactId>kafka-metadata</artifactId>
      <version>${kafka.version}</version>
    </dependency>
    <dependency>
      <groupId>org.apache.kafka</groupId>
      <artifactId>kafka-storage</artifactId>
      <version>${kafka.version}</version>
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
