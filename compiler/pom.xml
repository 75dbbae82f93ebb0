<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.accrete</groupId>
    <artifactId>accrete</artifactId>
    <version>0.3.0</version>
  </parent>
  <artifactId>accrete-compiler</artifactId>
  <description>Text to checked program to plan.</description>

  <dependencies>
    <dependency>
      <groupId>org.accrete</groupId>
      <artifactId>accrete-core</artifactId>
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

  <build>
    <resources>
      <resource>
        <directory>../rules</directory>
        <targetPath>org/accrete/rules</targetPath>
        <includes>
          <include>**/*.dl</include>
        </includes>
      </resource>
    </resources>
  </build>
</project>
