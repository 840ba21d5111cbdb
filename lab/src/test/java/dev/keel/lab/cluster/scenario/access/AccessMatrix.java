package dev.keel.lab.cluster.scenario.access;

import dev.keel.common.ErrorCode;
import dev.keel.protocol.access.AccessRule;
import dev.keel.protocol.access.AccessSecret;
import dev.keel.protocol.access.NamePattern;
import dev.keel.protocol.access.Permission;
import dev.keel.protocol.access.ResourceType;
import dev.keel.protocol.access.Right;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tries each operation of a protocol with no token, a wrong one, a revoked one, one with the wrong
 * right, one for another prefix, and one with just the rights that it needs. Every protocol's test
 * supplies its own rows, and checks that no operation lacks one.
 */
public final class AccessMatrix {
  /**
   * One operation.
   *
   * @param needs all of these together suffice; none, if any valid token does
   * @param alternatives those that may stand in for one of {@code needs}
   * @param attempt tries it with a secret or with none, and gives its error code, or null for
   *     success
   */
  public record Row(
      String name,
      List<Permission> needs,
      List<Permission> alternatives,
      Function<@Nullable String, @Nullable ErrorCode> attempt) {
    public Row(
        String name,
        List<Permission> needs,
        Function<@Nullable String, @Nullable ErrorCode> attempt) {
      this(name, needs, List.of(), attempt);
    }
  }

  private static final List<AccessRule> EVERY_RIGHT =
      Stream.of("produce:topic:*", "consume:topic:*", "consume:group:*", "admin:cluster")
          .map(AccessRule::parse)
          .toList();
  private static final AccessRule UNRELATED = AccessRule.topics(Right.DESCRIBE, "unrelated");

  private final Function<List<AccessRule>, String> create;
  private final Map<List<AccessRule>, String> secrets = new HashMap<>();
  private final String revoked;

  /**
   * Each function gives a new token's secret, once the brokers under test know of it.
   *
   * @param createRevoked also revokes the token, and waits until they know of that
   */
  public AccessMatrix(
      Function<List<AccessRule>, String> create, Function<List<AccessRule>, String> createRevoked) {
    this.create = create;
    this.revoked = createRevoked.apply(EVERY_RIGHT);
  }

  /** A line for each attempt that had the wrong outcome. */
  public List<String> violations(List<Row> rows) {
    List<String> violations = new ArrayList<>();
    AccessSecret valid = AccessSecret.parse(secretWith(EVERY_RIGHT));
    String wrongKey = valid.derive("a wrong key").reveal();
    for (Row row : rows) {
      expect(row, "no token", null, ErrorCode.UNAUTHENTICATED, violations);
      expect(row, "a wrong key", wrongKey, ErrorCode.UNAUTHENTICATED, violations);
      expect(row, "a revoked token", revoked, ErrorCode.UNAUTHENTICATED, violations);
      for (Permission lacking : row.needs()) {
        for (List<AccessRule> nearMiss : List.of(wrongRights(lacking, row), otherNames(lacking))) {
          List<AccessRule> rules =
              Stream.concat(
                      row.needs().stream()
                          .filter(need -> !need.equals(lacking))
                          .map(AccessMatrix::byName),
                      nearMiss.stream())
                  .toList();
          expect(row, rules.toString(), secretWith(rules), ErrorCode.FORBIDDEN, violations);
        }
      }
      for (List<AccessRule> rules : sufficientRules(row)) {
        expect(row, rules.toString(), secretWith(rules), null, violations);
      }
    }
    return violations;
  }

  /** With no {@code denial}, any outcome will do but a denial of access. */
  private static void expect(
      Row row,
      String token,
      @Nullable String secret,
      @Nullable ErrorCode denial,
      List<String> violations) {
    ErrorCode code = row.attempt().apply(secret);
    boolean denied = code == ErrorCode.UNAUTHENTICATED || code == ErrorCode.FORBIDDEN;
    if (denial == null ? denied : code != denial) {
      violations.add(row.name() + " with " + token + " gave " + Objects.toString(code, "success"));
    }
  }

  private String secretWith(List<AccessRule> rules) {
    return secrets.computeIfAbsent(rules.isEmpty() ? List.of(UNRELATED) : rules, create);
  }

  private static List<List<AccessRule>> sufficientRules(Row row) {
    return Stream.concat(
            Stream.of(
                row.needs().stream().map(AccessMatrix::byName).toList(),
                row.needs().stream().map(AccessMatrix::byPrefix).toList()),
            row.alternatives().stream().map(alternative -> List.of(byName(alternative))))
        .toList();
  }

  /** Every right on everything, but for those that should grant {@code lacking}. */
  private static List<AccessRule> wrongRights(Permission lacking, Row row) {
    return Stream.of(
            "describe:topic:*",
            "produce:topic:*",
            "consume:topic:*",
            "admin:topic:*",
            "describe:group:*",
            "consume:group:*",
            "admin:group:*",
            "describe:cluster",
            "admin:cluster")
        .map(AccessRule::parse)
        .filter(
            rule ->
                Stream.concat(Stream.of(lacking), row.alternatives().stream())
                    .noneMatch(need -> shouldGrant(rule, need)))
        .toList();
  }

  /** It restates the documents, and does not ask the code under test. */
  private static boolean shouldGrant(AccessRule rule, Permission need) {
    return (rule.type() == need.type() || rule.type() == ResourceType.CLUSTER)
        && (rule.right() == need.right() || need.right() == Right.DESCRIBE);
  }

  /** The right on another prefix, on a longer name, and on a shorter name that is no prefix. */
  private static List<AccessRule> otherNames(Permission lacking) {
    if (lacking.type() == ResourceType.CLUSTER) {
      return List.of(
          AccessRule.topics(lacking.right(), "*"), AccessRule.groups(lacking.right(), "*"));
    }
    return Stream.of("other.*", lacking.name() + "x*", lacking.name().substring(0, 1))
        .map(pattern -> new AccessRule(lacking.right(), lacking.type(), NamePattern.parse(pattern)))
        .toList();
  }

  private static AccessRule byName(Permission need) {
    return ruleFor(need, need.name());
  }

  private static AccessRule byPrefix(Permission need) {
    return ruleFor(need, need.name().substring(0, need.name().length() / 2) + "*");
  }

  private static AccessRule ruleFor(Permission need, String pattern) {
    return need.type() == ResourceType.CLUSTER
        ? AccessRule.cluster(need.right())
        : new AccessRule(need.right(), need.type(), NamePattern.parse(pattern));
  }
}
