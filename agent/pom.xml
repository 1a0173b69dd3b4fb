<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
  xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.isoproof</groupId>
    <artifactId>isoproof-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>isoproof-agent</artifactId>

  <dependencies>
    <dependency>
      <groupId>io.isoproof</groupId>
      <artifactId>isoproof-api</artifactId>
    </dependency>
    <dependency>
      <groupId>io.isoproof</groupId>
      <artifactId>isoproof-transport</artifactId>
    </dependency>
    <dependency>
      <groupId>io.isoproof</groupId>
      <artifactId>isoproof-recorder</artifactId>
    </dependency>
    <dependency>
      <groupId>io.isoproof</groupId>
      <artifactId>isoproof-workload</artifactId>
    </dependency>
    <dependency>
      <groupId>io.isoproof</groupId>
      <artifactId>isoproof-core</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.dataformat</groupId>
      <artifactId>jackson-dataformat-yaml</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.commons</groupId>
      <artifactId>commons-compress</artifactId>
    </dependency>
    <dependency>
      <groupId>io.isoproof</groupId>
      <artifactId>isoproof-test-support</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
