<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.rouse</groupId>
    <artifactId>rouse</artifactId>
    <version>0.4.0-SNAPSHOT</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>rouse-cli</artifactId>
  <description>The command line</description>
  <dependencies>
    <dependency>
      <groupId>org.rouse.testbench</groupId>
      <artifactId>rouse-known-bugs</artifactId>
    </dependency>
    <dependency>
      <groupId>org.rouse</groupId>
      <artifactId>rouse-node</artifactId>
    </dependency>
    <dependency>
      <groupId>org.rouse</groupId>
      <artifactId>rouse-mqtt</artifactId>
    </dependency>
    <dependency>
      <groupId>com.squareup.okhttp3</groupId>
      <artifactId>okhttp-jvm</artifactId>
      <version>5.5.1</version>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-simple</artifactId>
    </dependency>
    <dependency>
      <groupId>org.rouse.testbench</groupId>
      <artifactId>rouse-launch</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
