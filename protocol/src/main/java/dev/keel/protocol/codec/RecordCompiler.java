package dev.keel.protocol.codec;

import static dev.keel.protocol.codec.GeneratedClassBuilder.call;
import static dev.keel.protocol.codec.GeneratedClassBuilder.finish;
import static dev.keel.protocol.codec.GeneratedClassBuilder.invoke;
import static java.util.Objects.requireNonNull;
import static org.objectweb.asm.Opcodes.ACONST_NULL;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.ATHROW;
import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.GOTO;
import static org.objectweb.asm.Opcodes.ICONST_0;
import static org.objectweb.asm.Opcodes.IFEQ;
import static org.objectweb.asm.Opcodes.ILOAD;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.ISTORE;
import static org.objectweb.asm.Opcodes.LCMP;
import static org.objectweb.asm.Opcodes.LCONST_0;
import static org.objectweb.asm.Opcodes.NEW;
import static org.objectweb.asm.Opcodes.RETURN;

import java.util.List;
import java.util.Map;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Type;

/**
 * Writes, as bytecode, what one would write by hand to encode and decode a record: its accessors
 * and its constructor are called directly, and each component has a local of its own, unboxed.
 */
final class RecordCompiler {
  // The locals that hold parameters. Two for each component follow them.
  private static final int STREAM = 1;
  private static final int FIELD = 2;
  private static final int RECORD = 3;

  private static final Map<Class<?>, String> PRIMITIVE_READERS =
      Map.of(boolean.class, "readBoolean", int.class, "readInt", long.class, "readLong");

  private final Class<?> type;
  private final List<RecordField> components;
  private final GeneratedClassBuilder builder;
  private final MethodVisitor write;
  private final MethodVisitor read;

  private RecordCompiler(Class<?> type, List<RecordField> components) {
    this.type = type;
    this.components = components;
    this.builder = new GeneratedClassBuilder(type, components);
    this.write = builder.method("write", void.class, WireOutput.class, int.class, Object.class);
    this.read = builder.method("read", Object.class, WireInput.class);
  }

  static CompiledRecordCodec message(Class<?> type, List<RecordField> components) {
    RecordCompiler compiler = new RecordCompiler(type, components);
    components.reversed().forEach(compiler::writeIfWorthIt);
    compiler.readAll();
    return compiler.complete();
  }

  static CompiledRecordCodec wrapper(Class<?> type, RecordField only) {
    RecordCompiler compiler = new RecordCompiler(type, List.of(only));
    compiler.fetch(only);
    compiler.write(only);
    compiler.read(only);
    return compiler.complete();
  }

  private void writeIfWorthIt(RecordField component) {
    Label after = new Label();
    fetch(component);
    pushUnlessPrimitive(write, component);
    local(write, ILOAD, component);
    if (component.type() == long.class) {
      write.visitInsn(LCONST_0);
      write.visitInsn(LCMP);
    } else if (!component.type().isPrimitive()) {
      call(write, RecordField.class, "mustWrite", boolean.class, Object.class);
    }
    write.visitJumpInsn(IFEQ, after);
    write.visitLdcInsn(component.number());
    write.visitVarInsn(ISTORE, FIELD);
    write(component);
    write.visitLabel(after);
  }

  private void fetch(RecordField component) {
    write.visitVarInsn(ALOAD, RECORD);
    write.visitTypeInsn(CHECKCAST, Type.getInternalName(type));
    call(write, type, component.name(), component.type());
    local(write, ISTORE, component);
  }

  private void write(RecordField component) {
    pushUnlessPrimitive(write, component);
    write.visitVarInsn(ALOAD, STREAM);
    write.visitVarInsn(ILOAD, FIELD);
    local(write, ILOAD, component);
    if (component.type().isPrimitive()) {
      call(write, WireOutput.class, "write", void.class, int.class, component.type());
    } else {
      call(
          write, RecordField.class, "write", void.class, WireOutput.class, int.class, Object.class);
    }
  }

  /** A loop around a switch on the field's number. */
  private void readAll() {
    Label next = new Label();
    Label unknown = new Label();
    Label end = new Label();
    int[] fields = new int[components.size()];
    Label[] cases = new Label[components.size()];
    for (int i = 0; i < fields.length; i++) {
      Class<?> held = components.get(i).type();
      read.visitInsn(held == long.class ? LCONST_0 : held.isPrimitive() ? ICONST_0 : ACONST_NULL);
      local(read, ISTORE, components.get(i));
      fields[i] = i + 1;
      cases[i] = new Label();
    }
    read.visitLabel(next);
    askInput("hasMore", boolean.class);
    read.visitJumpInsn(IFEQ, end);
    askInput("nextField", int.class);
    read.visitLookupSwitchInsn(unknown, fields, cases);
    for (int i = 0; i < fields.length; i++) {
      read.visitLabel(cases[i]);
      read(components.get(i));
      read.visitJumpInsn(GOTO, next);
    }
    read.visitLabel(unknown);
    askInput("skip", void.class);
    read.visitJumpInsn(GOTO, next);
    read.visitLabel(end);
  }

  private void read(RecordField component) {
    if (component.type().isPrimitive()) {
      askInput(requireNonNull(PRIMITIVE_READERS.get(component.type())), component.type());
    } else {
      builder.push(read, component);
      read.visitVarInsn(ALOAD, STREAM);
      call(read, RecordField.class, "read", Object.class, WireInput.class);
    }
    local(read, ISTORE, component);
  }

  /** Ends both methods. Reading ends in the constructor. */
  private CompiledRecordCodec complete() {
    Label building = new Label();
    Label refused = new Label();
    read.visitTryCatchBlock(building, refused, refused, "java/lang/RuntimeException");
    read.visitTypeInsn(NEW, Type.getInternalName(type));
    read.visitInsn(DUP);
    components.forEach(this::pushArgument);
    read.visitLabel(building);
    Class<?>[] parameters = components.stream().map(RecordField::type).toArray(Class<?>[]::new);
    invoke(read, INVOKESPECIAL, type, "<init>", void.class, parameters);
    read.visitInsn(ARETURN);
    read.visitLabel(refused);
    read.visitLdcInsn(type.getSimpleName());
    Class<?>[] refusal = {RuntimeException.class, String.class};
    invoke(
        read,
        INVOKESTATIC,
        CompiledRecordCodec.class,
        "invalid",
        MalformedException.class,
        refusal);
    finish(read, ATHROW);
    finish(write, RETURN);
    return builder.load();
  }

  private void pushArgument(RecordField component) {
    pushUnlessPrimitive(read, component);
    local(read, ILOAD, component);
    if (!component.type().isPrimitive()) {
      call(read, RecordField.class, "orDefault", Object.class, Object.class);
      read.visitTypeInsn(CHECKCAST, Type.getInternalName(component.type()));
    }
  }

  private void askInput(String method, Class<?> result) {
    read.visitVarInsn(ALOAD, STREAM);
    call(read, WireInput.class, method, result);
  }

  private void pushUnlessPrimitive(MethodVisitor code, RecordField component) {
    if (!component.type().isPrimitive()) {
      builder.push(code, component);
    }
  }

  /** Loads or stores a component's local, given the opcode that would do so for an int. */
  private void local(MethodVisitor code, int intOpcode, RecordField component) {
    int opcode = Type.getType(component.type()).getOpcode(intOpcode);
    code.visitVarInsn(opcode, RECORD + 2 * component.number());
  }
}
