<?xml version="1.0" encoding="UTF-8"?>
<!-- Builds the adapter and unpacks Kudu's release binaries, both into work.directory. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>nyala</groupId>
  <artifactId>kudu-adapter</artifactId>
  <version>1</version>

  <properties>
    <kudu.version>1.17.1</kudu.version>
    <work.directory>${project.basedir}/../../../build-kudu</work.directory>
    <maven.compiler.source>17</maven.compiler.source>
    <maven.compiler.target>17</maven.compiler.target>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
  </properties>

  <dependencies>
    <dependency>
      <groupId>org.apache.kudu</groupId>
      <artifactId>kudu-client</artifactId>
      <version>${kudu.version}</version>
    </dependency>
    <dependency>
      <groupId>com.google.code.gson</groupId>
      <artifactId>gson</artifactId>
      <version>2.11.0</version>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-nop</artifactId>
      <version>1.7.36</version>
    </dependency>
  </dependencies>

  <build>
    <directory>${work.directory}</directory>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <version>3.6.1</version>
        <executions>
          <execution>
            <id>copy-client</id>
            <phase>compile</phase>
            <goals><goal>copy-dependencies</goal></goals>
          </execution>
          <execution>
            <id>unpack-server</id>
            <phase>compile</phase>
            <goals><goal>unpack</goal></goals>
            <configuration>
              <artifactItems>
                <artifactItem>
                  <groupId>org.apache.kudu</groupId>
                  <artifactId>kudu-binary</artifactId>
                  <version>${kudu.version}</version>
                  <classifier>linux-x86_64</classifier>
                </artifactItem>
              </artifactItems>
              <outputDirectory>${work.directory}/server</outputDirectory>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
