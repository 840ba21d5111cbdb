package dev.keel.lab.architecture;

import static com.tngtech.archunit.base.DescribedPredicate.describe;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import java.util.regex.Pattern;

/** The ways to reach a clock, a thread, a socket, a file or chance without the runtime. */
final class OutsideWorld {
  private static final Pattern TYPE_NAMES =
      anyOf(
          "java.lang.(Thread|ThreadGroup|Process|ProcessBuilder|ProcessHandle|ref.Cleaner)",
          "java.util.Timer",
          "java.util.concurrent.(Executors|ForkJoin\\w*|\\w*ThreadPoolExecutor|ThreadLocalRandom)",
          "java.util.concurrent.locks.LockSupport",
          "java.security.SecureRandom",
          "java.io.(File\\w*|RandomAccessFile)",
          "(java.net|javax.net|java.nio.file|java.nio.channels|io.netty)\\..*");

  private static final Pattern SIGNATURES =
      anyOf(
          "java.lang.System.(nanoTime|currentTimeMillis|identityHashCode)\\(.*",
          "java.time.\\w+.now\\(.*",
          "java.time.(Clock|InstantSource).(system|tick)\\w*\\(.*",
          "java.util.(Date|Random|SplittableRandom).<init>\\(\\)",
          "java.util.Calendar.getInstance\\(.*",
          "java.lang.(Math|StrictMath).random\\(\\)",
          "java.util.UUID.randomUUID\\(\\)",
          "java.util.Collections.shuffle\\(java.util.List\\)",
          "java.util.random.RandomGenerator\\S*.(getDefault\\(|of\\(|create\\(\\)).*",
          "java.util.concurrent.TimeUnit.sleep\\(.*",
          "java.util.concurrent.Completable\\w+.(\\w+Async|\\w+Timeout|delayedExecutor)\\(.*",
          "java.util.\\S+.parallel\\w*\\(.*");

  static final DescribedPredicate<JavaClass> TYPES =
      describe(
          "are threads, sockets or files",
          type -> TYPE_NAMES.matcher(type.getBaseComponentType().getName()).matches());

  static final DescribedPredicate<JavaAccess<?>> CALLS =
      describe(
          "it reads a clock, starts a thread or draws without a seed",
          access -> SIGNATURES.matcher(access.getTarget().getFullName()).matches());

  private OutsideWorld() {}

  private static Pattern anyOf(String... patterns) {
    return Pattern.compile(String.join("|", patterns));
  }
}
