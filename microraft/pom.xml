<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.keel</groupId>
    <artifactId>keel</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>

  <artifactId>keel-microraft</artifactId>
  <description>MicroRaft, built from its published sources with the patches in this folder.</description>

  <properties>
    <microraft.version>0.9</microraft.version>
    <published>${project.build.directory}/published</published>
    <patched>${project.build.directory}/patched-sources</patched>
  </properties>

  <dependencies>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
    <dependency>
      <groupId>com.google.code.findbugs</groupId>
      <artifactId>jsr305</artifactId>
      <version>3.0.2</version>
      <scope>provided</scope>
    </dependency>
    <dependency>
      <groupId>com.github.spotbugs</groupId>
      <artifactId>spotbugs-annotations</artifactId>
      <version>4.10.5</version>
      <scope>provided</scope>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-nop</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <sourceDirectory>${patched}</sourceDirectory>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <execution>
            <id>fetch-published</id>
            <phase>initialize</phase>
            <goals>
              <goal>copy</goal>
            </goals>
            <configuration>
              <outputDirectory>${published}</outputDirectory>
              <artifactItems>
                <artifactItem>
                  <groupId>io.microraft</groupId>
                  <artifactId>microraft</artifactId>
                  <version>${microraft.version}</version>
                  <classifier>sources</classifier>
                </artifactItem>
                <!-- Only for the test which shows that the fuzzer fails on it. -->
                <artifactItem>
                  <groupId>io.microraft</groupId>
                  <artifactId>microraft</artifactId>
                  <version>${microraft.version}</version>
                </artifactItem>
              </artifactItems>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-antrun-plugin</artifactId>
        <dependencies>
          <dependency>
            <groupId>io.github.java-diff-utils</groupId>
            <artifactId>java-diff-utils</artifactId>
            <version>4.18</version>
          </dependency>
        </dependencies>
        <executions>
          <execution>
            <id>apply-patches</id>
            <phase>generate-sources</phase>
            <goals>
              <goal>run</goal>
            </goals>
            <configuration>
              <target xmlns:unless="ant:unless">
                <!-- The folder's own time is what shows that a patch was removed. -->
                <uptodate property="fresh" targetfile="${patched}/stamp">
                  <srcresources>
                    <file file="${project.basedir}/patches"/>
                    <fileset dir="${project.basedir}" includes="pom.xml patches/* src/build/*"/>
                  </srcresources>
                </uptodate>
                <sequential unless:set="fresh">
                  <delete dir="${patched}"/>
                  <unzip src="${published}/microraft-${microraft.version}-sources.jar" dest="${patched}"/>
                  <java sourcefile="${project.basedir}/src/build/ApplyPatches.java" jvm="${java.home}/bin/java"
                        classpathref="maven.plugin.classpath" fork="true" failonerror="true">
                    <arg file="${project.basedir}/patches"/>
                    <arg file="${patched}"/>
                  </java>
                  <touch file="${patched}/stamp"/>
                </sequential>
              </target>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <!-- The library keeps its own style. Only the tests answer to Keel's checks. -->
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <executions>
          <execution>
            <id>default-compile</id>
            <configuration>
              <failOnWarning>false</failOnWarning>
              <showWarnings>false</showWarnings>
              <proc>none</proc>
              <compilerArgs combine.self="override"/>
              <annotationProcessorPaths combine.self="override"/>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <groupId>com.diffplug.spotless</groupId>
        <artifactId>spotless-maven-plugin</artifactId>
        <configuration>
          <java>
            <includes>
              <include>src/**/*.java</include>
            </includes>
          </java>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- Each node's builder leaves a thread group, and the JDK scans them all until a collection. -->
          <argLine>-Xmx256m -XX:+UseParallelGC</argLine>
          <systemPropertyVariables>
            <microraft.released>${published}/microraft-${microraft.version}.jar</microraft.released>
          </systemPropertyVariables>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
