<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.accrete</groupId>
    <artifactId>accrete</artifactId>
    <version>0.3.0</version>
  </parent>
  <artifactId>accrete-benchmarks</artifactId>
  <description>The main job, timed and checked.</description>

  <dependencies>
    <dependency>
      <groupId>org.accrete</groupId>
      <artifactId>accrete-cli</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.duckdb</groupId>
      <artifactId>duckdb_jdbc</artifactId>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
      </plugin>
    </plugins>
  </build>
</project>
