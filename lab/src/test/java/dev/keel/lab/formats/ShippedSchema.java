package dev.keel.lab.formats;

import static java.util.Objects.requireNonNull;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.keel.protocol.codec.Codec;
import dev.keel.protocol.wire.Request;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.ParameterizedType;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/** Builds the schema of all the shipped codecs. It finds them in bytecode, so none is left out. */
final class ShippedSchema {
  private static final String REPLY_CODECS = "dev.keel.protocol.wire.ReplyCodecs";

  private ShippedSchema() {}

  static String current() throws IOException, ClassNotFoundException {
    List<Class<?>> roots = new ArrayList<>();
    for (JavaClass type :
        new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .withImportOption(
                location ->
                    !location.contains("-tests.jar") && !location.contains("/dev/keel/lab/"))
            .importPackages("dev.keel")) {
      if (!type.getName().equals(REPLY_CODECS)) {
        roots.addAll(rootsIn(type));
      }
    }
    SortedSet<String> lines = linesOf(roots);
    addReplies(Request.class, lines);
    return String.join("\n", lines) + "\n";
  }

  static SortedSet<String> linesOf(List<Class<?>> roots) {
    SortedSet<String> lines = new TreeSet<>();
    for (Class<?> root : roots) {
      lines.add(nameOf(root) + " - root");
      lines.addAll(Codec.of(root).schema().lines().toList());
    }
    return lines;
  }

  /** The types that a class passes to {@link Codec#of}, each of which must be a class literal. */
  static List<Class<?>> rootsIn(JavaClass user) throws IOException, ClassNotFoundException {
    long uses =
        user.getAccessesFromSelf().stream()
            .filter(
                access ->
                    access.getTargetOwner().isEquivalentTo(Codec.class)
                        && access.getName().equals("of"))
            .count();
    List<Class<?>> roots = new ArrayList<>();
    if (uses > 0) {
      for (String name : literalsPassedBy(user.getName())) {
        roots.add(Class.forName(name));
      }
    }
    if (roots.size() < uses) {
      throw new AssertionError(
          user.getName() + " must pass Codec.of a class literal, so that its format is pinned.");
    }
    return roots;
  }

  private static void addReplies(Class<?> request, SortedSet<String> lines) {
    if (request.isSealed()) {
      Stream.of(request.getPermittedSubclasses()).forEach(each -> addReplies(each, lines));
    } else if (request.getTypeParameters().length
        == 0) { // Else it has the reply of the request inside it.
      var family = (ParameterizedType) request.getGenericInterfaces()[0];
      var reply = (Class<?>) family.getActualTypeArguments()[0];
      lines.add(nameOf(request) + " - reply " + nameOf(reply));
      lines.addAll(Codec.of(reply).schema().lines().toList());
    }
  }

  private static String nameOf(Class<?> type) {
    return type.getName().replace("dev.keel.", "").replace('$', '.');
  }

  private static List<String> literalsPassedBy(String className) throws IOException {
    List<String> literals = new ArrayList<>();
    try (InputStream in =
        ShippedSchema.class.getResourceAsStream("/" + className.replace('.', '/') + ".class")) {
      new ClassReader(requireNonNull(in))
          .accept(
              new ClassVisitor(Opcodes.ASM9) {
                @Override
                public MethodVisitor visitMethod(
                    int access,
                    String name,
                    String descriptor,
                    String signature,
                    String[] exceptions) {
                  return new LiteralFinder(literals);
                }
              },
              ClassReader.SKIP_DEBUG);
    }
    return literals;
  }

  /** Finds each class literal that is loaded just before a call of {@code Codec.of}. */
  private static final class LiteralFinder extends MethodVisitor {
    private final List<String> literals;
    private @Nullable Type loaded;

    LiteralFinder(List<String> literals) {
      super(Opcodes.ASM9);
      this.literals = literals;
    }

    @Override
    public void visitLdcInsn(Object constant) {
      loaded = constant instanceof Type type ? type : null;
    }

    @Override
    public void visitVarInsn(int opcode, int variable) {
      loaded = null;
    }

    @Override
    public void visitFieldInsn(int opcode, String owner, String name, String descriptor) {
      loaded = null;
    }

    @Override
    public void visitJumpInsn(int opcode, Label target) {
      loaded = null;
    }

    @Override
    public void visitLabel(Label label) {
      loaded = null;
    }

    @Override
    public void visitMethodInsn(
        int opcode, String owner, String name, String descriptor, boolean isInterface) {
      if (loaded != null && owner.equals(Type.getInternalName(Codec.class)) && name.equals("of")) {
        literals.add(loaded.getClassName());
      }
      loaded = null;
    }
  }
}
