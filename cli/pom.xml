<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.keel</groupId>
    <artifactId>keel</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>

  <artifactId>keel-cli</artifactId>
  <description>The keel command.</description>

  <dependencies>
    <dependency>
      <groupId>dev.keel</groupId>
      <artifactId>keel-broker</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.keel</groupId>
      <artifactId>keel-gateway</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.keel</groupId>
      <artifactId>keel-kafka</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
      <version>4.7.7</version>
    </dependency>
    <dependency>
      <groupId>io.prometheus</groupId>
      <artifactId>prometheus-metrics-exposition-textformats</artifactId>
    </dependency>
    <dependency>
      <groupId>io.prometheus</groupId>
      <artifactId>prometheus-metrics-instrumentation-jvm</artifactId>
    </dependency>
    <!-- Optional, so that modules which use this one choose their own log. -->
    <dependency>
      <groupId>ch.qos.logback</groupId>
      <artifactId>logback-classic</artifactId>
      <version>1.6.8</version>
      <optional>true</optional>
    </dependency>
    <dependency>
      <groupId>org.bouncycastle</groupId>
      <artifactId>bcpkix-jdk18on</artifactId>
      <version>1.87</version>
    </dependency>
  </dependencies>

  <!-- bin/keel runs target/keel-cli.jar with target/lib, and takes the jar's time as the build's. -->
  <build>
    <finalName>keel-cli</finalName>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <archive>
            <manifest>
              <addDefaultImplementationEntries>true</addDefaultImplementationEntries>
            </manifest>
          </archive>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-clean-plugin</artifactId>
        <executions>
          <execution>
            <id>remove-last-build</id>
            <phase>prepare-package</phase>
            <goals>
              <goal>clean</goal>
            </goals>
            <configuration>
              <excludeDefaultDirectories>true</excludeDefaultDirectories>
              <filesets>
                <fileset>
                  <directory>${project.build.directory}</directory>
                  <includes>
                    <include>keel-cli.jar</include>
                    <include>keel-*.jsa</include>
                    <include>lib/*</include>
                  </includes>
                </fileset>
              </filesets>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <execution>
            <phase>prepare-package</phase>
            <goals>
              <goal>copy-dependencies</goal>
            </goals>
            <configuration>
              <includeScope>runtime</includeScope>
              <outputDirectory>${project.build.directory}/lib</outputDirectory>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <!-- Classes parsed and verified once, for every JVM to map. Without them it only starts slower. -->
      <plugin>
        <artifactId>maven-antrun-plugin</artifactId>
        <executions>
          <execution>
            <id>share-classes</id>
            <phase>package</phase>
            <goals>
              <goal>run</goal>
            </goals>
            <configuration>
              <target>
                <property name="out" location="${project.build.directory}"/>
                <pathconvert property="classes" pathsep="${line.separator}">
                  <archives>
                    <zips>
                      <fileset dir="${out}" includes="keel-cli.jar lib/*.jar"
                               excludes="lib/grpc-* lib/guava-* lib/proto-* lib/protobuf-java-util-* lib/kafka-* lib/snappy-* lib/hash4j-* lib/netty-codec-compression-* lib/netty-handler-*"/>
                    </zips>
                  </archives>
                  <regexpmapper from=":([^-:]+)\.class$" to="\1"/>
                </pathconvert>
                <concat destfile="${out}/classlist">
                  <fileset dir="${java.home}/lib" includes="classlist"/>
                  <string value="${classes}"/>
                </concat>
                <!-- As bin/keel has it, or the archive would not fit. -->
                <condition property="headers" value="-XX:+UseCompactObjectHeaders" else="">
                  <javaversion atleast="25"/>
                </condition>
                <exec executable="${java.home}/bin/java" output="${out}/classlist.log">
                  <arg line="-Xshare:dump --enable-native-access=ALL-UNNAMED ${headers}"/>
                  <arg value="-XX:SharedClassListFile=${out}/classlist"/>
                  <arg value="-XX:SharedArchiveFile=${out}/keel-${java.specification.version}.jsa"/>
                  <arg value="-cp"/>
                  <arg value="${out}/keel-cli.jar:${out}/lib/*"/>
                </exec>
              </target>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
