<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.accrete</groupId>
    <artifactId>accrete</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>accrete-base</artifactId>
  <description>Values, columns, table files, memory, and the seams to the outside world.</description>

  <dependencies>
  </dependencies>
</project>
