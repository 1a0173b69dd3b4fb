<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
  xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.isoproof</groupId>
    <artifactId>isoproof-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>isoproof-run-model</artifactId>

  <dependencies>
    <dependency>
      <groupId>io.isoproof</groupId>
      <artifactId>isoproof-api</artifactId>
    </dependency>
    <dependency>
      <groupId>io.isoproof</groupId>
      <artifactId>isoproof-core</artifactId>
    </dependency>
    <dependency>
      <groupId>io.isoproof</groupId>
      <artifactId>isoproof-checker</artifactId>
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
      <groupId>org.snakeyaml</groupId>
      <artifactId>snakeyaml-engine</artifactId>
      <version>2.10</version>
    </dependency>
    <dependency>
      <groupId>org.apache.commons</groupId>
      <artifactId>commons-text</artifactId>
      <version>1.15.0</version>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.dataformat</groupId>
      <artifactId>jackson-dataformat-yaml</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <executions>
          <execution>
            <goals>
              <goal>test-jar</goal>
            </goals>
            <configuration>
              <!-- Dependent modules resolve this jar even under maven.test.skip. -->
              <skip>false</skip>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
