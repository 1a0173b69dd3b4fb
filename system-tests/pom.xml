<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
  xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.isoproof</groupId>
    <artifactId>isoproof-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>isoproof-system-tests</artifactId>

  <dependencies>
    <dependency>
      <groupId>io.isoproof</groupId>
      <artifactId>isoproof-cli</artifactId>
    </dependency>
    <dependency>
      <groupId>io.isoproof</groupId>
      <artifactId>isoproof-benchmarks</artifactId>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <version>1.5.1</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.commonmark</groupId>
      <artifactId>commonmark-ext-heading-anchor</artifactId>
      <version>0.28.0</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.isoproof</groupId>
      <artifactId>isoproof-test-support</artifactId>
    </dependency>
  </dependencies>
</project>
