<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.rouse</groupId>
    <artifactId>rouse</artifactId>
    <version>0.5.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <groupId>org.rouse.testbench</groupId>
  <artifactId>rouse-launch</artifactId>
  <description>Scenarios and the demo on real processes</description>
  <dependencies>
    <dependency>
      <groupId>org.rouse</groupId>
      <artifactId>rouse-node</artifactId>
    </dependency>
    <dependency>
      <groupId>org.rouse</groupId>
      <artifactId>rouse-client</artifactId>
    </dependency>
    <dependency>
      <groupId>org.rouse.testbench</groupId>
      <artifactId>rouse-simulation</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-simple</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
  <build>
    <plugins>
      <plugin>
        <groupId>org.xolstice.maven.plugins</groupId>
        <artifactId>protobuf-maven-plugin</artifactId>
      </plugin>
    </plugins>
  </build>
</project>
