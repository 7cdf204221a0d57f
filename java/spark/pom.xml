<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>nyala</groupId>
    <artifactId>nyala-parent</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>nyala-spark</artifactId>
  <description>The Spark data source. It uses Spark's own Arrow vectors.</description>

  <dependencies>
    <dependency>
      <groupId>nyala</groupId>
      <artifactId>nyala-client</artifactId>
      <version>${project.version}</version>
      <exclusions>
        <exclusion><groupId>org.apache.arrow</groupId><artifactId>arrow-vector</artifactId></exclusion>
        <exclusion><groupId>org.apache.arrow</groupId><artifactId>arrow-memory-core</artifactId></exclusion>
        <exclusion><groupId>org.apache.arrow</groupId><artifactId>arrow-memory-unsafe</artifactId></exclusion>
        <exclusion><groupId>org.slf4j</groupId><artifactId>*</artifactId></exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>org.apache.spark</groupId>
      <artifactId>spark-sql_2.13</artifactId>
      <version>${spark.version}</version>
      <scope>provided</scope>
    </dependency>
    <dependency>
      <groupId>nyala</groupId>
      <artifactId>nyala-testing</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin><artifactId>maven-shade-plugin</artifactId></plugin>
    </plugins>
  </build>
</project>
