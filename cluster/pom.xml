<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.accrete</groupId>
    <artifactId>accrete</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>accrete-cluster</artifactId>
  <description>The node process: sockets, threads, consensus and HTTP.</description>

  <dependencies>
    <dependency>
      <groupId>org.accrete</groupId>
      <artifactId>accrete-control</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.accrete</groupId>
      <artifactId>accrete-formats</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.accrete</groupId>
      <artifactId>accrete-workloads</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
