<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.accrete</groupId>
    <artifactId>accrete</artifactId>
    <version>0.3.0</version>
  </parent>
  <artifactId>accrete-workloads</artifactId>
  <description>Seeded generators, and direct single-machine algorithms to check answers with.</description>

  <dependencies>
    <dependency>
      <groupId>org.accrete</groupId>
      <artifactId>accrete-core</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
