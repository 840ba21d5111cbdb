<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.keel</groupId>
    <artifactId>keel</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>

  <artifactId>keel-client</artifactId>
  <description>The Java client: producer, consumer, reader and admin.</description>

  <dependencies>
    <dependency>
      <groupId>dev.keel</groupId>
      <artifactId>keel-runtime</artifactId>
    </dependency>
  </dependencies>

  <!-- What a release or an install adds. The quick build of bin/keel leaves it out. -->
  <profiles>
    <profile>
      <id>artifacts</id>
      <activation>
        <property>
          <name>!maven.test.skip</name>
        </property>
      </activation>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-javadoc-plugin</artifactId>
            <version>3.12.0</version>
            <executions>
              <execution>
                <goals>
                  <goal>jar</goal>
                </goals>
                <configuration>
                  <sourcepath>${project.basedir}/src/main/java:${project.basedir}/../protocol/src/main/java</sourcepath>
                  <sourceFileIncludes>
                    <include>dev/keel/client/*.java</include>
                    <include>dev/keel/common/*.java</include>
                  </sourceFileIncludes>
                  <doclint>all,-missing</doclint>
                  <detectOfflineLinks>false</detectOfflineLinks>
                  <quiet>true</quiet>
                </configuration>
              </execution>
            </executions>
          </plugin>
          <!-- The documents' samples run with these jars and no others. -->
          <plugin>
            <artifactId>maven-dependency-plugin</artifactId>
            <executions>
              <execution>
                <phase>package</phase>
                <goals>
                  <goal>build-classpath</goal>
                </goals>
                <configuration>
                  <includeScope>runtime</includeScope>
                  <outputFile>${project.build.directory}/classpath.txt</outputFile>
                </configuration>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
