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
  <artifactId>rouse-textbook</artifactId>
  <description>Plain two-phase commit, which the gateway's scheduler is measured against</description>
  <dependencies>
    <dependency>
      <groupId>org.rouse</groupId>
      <artifactId>rouse-gateway</artifactId>
    </dependency>
  </dependencies>
</project>
