<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.accrete</groupId>
    <artifactId>accrete</artifactId>
    <version>0.3.0</version>
  </parent>
  <artifactId>accrete-control</artifactId>
  <description>Catalogue, membership, placement and the life of a query, with no I/O.</description>

  <dependencies>
    <dependency>
      <groupId>org.accrete</groupId>
      <artifactId>accrete-compiler</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.accrete</groupId>
      <artifactId>accrete-runtime</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.accrete</groupId>
      <artifactId>accrete-storage</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.accrete</groupId>
      <artifactId>accrete-core</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
