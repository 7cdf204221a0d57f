<?xml version="1.0" encoding="UTF-8"?>
<!-- Run Maven through `make java` or `make test-java`, which first build the native library. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>nyala</groupId>
  <artifactId>nyala-parent</artifactId>
  <version>0.6.0</version>
  <packaging>pom</packaging>

  <modules>
    <module>testing</module>
    <module>client</module>
    <module>flink</module>
    <module>spark</module>
    <module>ycsb</module>
    <module>jdbc-tests</module>
  </modules>

  <properties>
    <arrow.version>19.0.0</arrow.version>
    <flink.version>2.3.0</flink.version>
    <junit.version>5.14.5</junit.version>
    <spark.version>4.3.0</spark.version>
    <ycsb.version>0.17.0</ycsb.version>
    <maven.compiler.release>17</maven.compiler.release>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
    <nyala.build>${project.basedir}/../../build</nyala.build>
    <nyala.output>${nyala.build}/java</nyala.output>
  </properties>

  <build>
    <directory>${nyala.output}/${project.artifactId}</directory>
    <pluginManagement>
      <plugins>
        <plugin><artifactId>maven-compiler-plugin</artifactId><version>3.14.1</version></plugin>
        <plugin><artifactId>maven-install-plugin</artifactId><version>3.1.4</version></plugin>
        <plugin><artifactId>maven-jar-plugin</artifactId><version>3.4.2</version></plugin>
        <plugin><artifactId>maven-resources-plugin</artifactId><version>3.3.1</version></plugin>
        <plugin>
          <!-- Adds a jar that also holds the module's dependencies. -->
          <artifactId>maven-shade-plugin</artifactId>
          <version>3.6.1</version>
          <executions>
            <execution><goals><goal>shade</goal></goals></execution>
          </executions>
          <configuration>
            <outputFile>${nyala.output}/${project.artifactId}.jar</outputFile>
            <!-- The installed artifact is the plain jar, so its POM must keep the dependencies. -->
            <createDependencyReducedPom>false</createDependencyReducedPom>
            <transformers>
              <transformer implementation="org.apache.maven.plugins.shade.resource.ApacheNoticeResourceTransformer"/>
            </transformers>
            <filters>
              <filter>
                <artifact>*:*</artifact>
                <excludes><exclude>**/module-info.class</exclude></excludes>
              </filter>
            </filters>
          </configuration>
        </plugin>
      </plugins>
    </pluginManagement>
    <plugins>
      <plugin>
        <!-- The tests run after packaging, on the bundled jar instead of the module's classes. -->
        <artifactId>maven-surefire-plugin</artifactId>
        <version>3.5.4</version>
        <executions>
          <execution><id>default-test</id><phase>integration-test</phase></execution>
        </executions>
        <configuration>
          <classesDirectory>${nyala.output}/${project.artifactId}.jar</classesDirectory>
          <classpathDependencyExcludes>
            <exclude>nyala:nyala-client</exclude>
            <exclude>net.java.dev.jna:jna</exclude>
            <exclude>org.apache.arrow:arrow-c-data</exclude>
          </classpathDependencyExcludes>
          <argLine>
            -Xmx2g -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1
            --add-opens=java.base/java.nio=ALL-UNNAMED --add-opens=java.base/sun.nio.ch=ALL-UNNAMED
            --add-opens=java.base/sun.util.calendar=ALL-UNNAMED
            -Dio.netty.tryReflectionSetAccessible=true
          </argLine>
          <environmentVariables>
            <PATH>${nyala.build}/bin:${env.PATH}</PATH>
            <SPARK_LOCAL_IP>127.0.0.1</SPARK_LOCAL_IP>
          </environmentVariables>
          <systemPropertyVariables>
            <junit.jupiter.execution.timeout.default>10m</junit.jupiter.execution.timeout.default>
            <nyala.docs>${project.basedir}/../../docs</nyala.docs>
          </systemPropertyVariables>
          <redirectTestOutputToFile>true</redirectTestOutputToFile>
          <workingDirectory>${project.build.directory}</workingDirectory>
        </configuration>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <profile>
      <!-- google-java-format, Checkstyle with Google's rules, and Error Prone. -->
      <id>lint</id>
      <modules><module>../bench/peers/kudu</module></modules>
      <properties>
        <mdep.skip>true</mdep.skip>
        <nyala.output>${nyala.build}/java-lint</nyala.output>
      </properties>
      <build>
        <plugins>
          <plugin>
            <groupId>com.diffplug.spotless</groupId>
            <artifactId>spotless-maven-plugin</artifactId>
            <version>3.11.0</version>
            <configuration>
              <java><googleJavaFormat><version>1.28.0</version></googleJavaFormat></java>
            </configuration>
          </plugin>
          <plugin>
            <artifactId>maven-checkstyle-plugin</artifactId>
            <version>3.6.0</version>
            <configuration>
              <configLocation>google_checks.xml</configLocation>
              <includeTestSourceDirectory>true</includeTestSourceDirectory>
              <violationIgnore>MissingJavadocMethod,TextBlockGoogleStyleFormatting</violationIgnore>
              <violationSeverity>warning</violationSeverity>
            </configuration>
            <dependencies>
              <dependency>
                <groupId>com.puppycrawl.tools</groupId>
                <artifactId>checkstyle</artifactId>
                <version>12.3.1</version>
              </dependency>
            </dependencies>
          </plugin>
          <plugin>
            <artifactId>maven-compiler-plugin</artifactId>
            <configuration>
              <failOnWarning>true</failOnWarning>
              <compilerArgs>
                <arg>-Xlint:all,-processing,-path,-classfile,-try</arg>
                <arg>-XDcompilePolicy=simple</arg>
                <arg>--should-stop=ifError=FLOW</arg>
                <arg>-Xplugin:ErrorProne -Xep:EnumOrdinal:OFF -Xep:NonApiType:OFF</arg>
              </compilerArgs>
              <annotationProcessorPaths>
                <path>
                  <groupId>com.google.errorprone</groupId>
                  <artifactId>error_prone_core</artifactId>
                  <version>2.42.0</version>
                </path>
              </annotationProcessorPaths>
            </configuration>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
