package dev.keel.protocol.codec;

import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;
import static org.objectweb.asm.Opcodes.PUTSTATIC;
import static org.objectweb.asm.Opcodes.RETURN;
import static org.objectweb.asm.Opcodes.V21;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodHandles.Lookup;
import java.lang.invoke.MethodType;
import java.util.List;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Type;

/**
 * A {@link CompiledRecordCodec} in the making: a hidden class beside its record, and its constants.
 */
final class GeneratedClassBuilder {
  private static final String COMPONENT = Type.getDescriptor(RecordField.class);

  private final Class<?> record;
  private final List<RecordField> components;
  private final String name;

  // A local holds one type or null, so the writer never has to load classes to merge two.
  private final ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_FRAMES);

  GeneratedClassBuilder(Class<?> record, List<RecordField> components) {
    this.record = record;
    this.components = components;
    this.name = Type.getInternalName(record).concat("$Code");
    String[] interfaces = {Type.getInternalName(CompiledRecordCodec.class)};
    writer.visit(V21, ACC_FINAL, name, null, Type.getInternalName(Object.class), interfaces);
    constructor();
    constants();
  }

  MethodVisitor method(String method, Class<?> result, Class<?>... parameters) {
    return writer.visitMethod(ACC_PUBLIC, method, descriptor(result, parameters), null, null);
  }

  void push(MethodVisitor code, RecordField component) {
    code.visitFieldInsn(GETSTATIC, name, component.name(), COMPONENT);
  }

  CompiledRecordCodec load() {
    try {
      Lookup hidden =
          MethodHandles.privateLookupIn(record, MethodHandles.lookup())
              .defineHiddenClassWithClassData(
                  writer.toByteArray(), components, true, Lookup.ClassOption.NESTMATE);
      return (CompiledRecordCodec)
          hidden.findConstructor(hidden.lookupClass(), MethodType.methodType(void.class)).invoke();
    } catch (Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalArgumentException(record.getName() + " is closed to the codec.", e);
    }
  }

  static void call(
      MethodVisitor code, Class<?> owner, String method, Class<?> result, Class<?>... parameters) {
    invoke(code, INVOKEVIRTUAL, owner, method, result, parameters);
  }

  static void invoke(
      MethodVisitor code,
      int opcode,
      Class<?> owner,
      String method,
      Class<?> result,
      Class<?>... parameters) {
    String descriptor = descriptor(result, parameters);
    code.visitMethodInsn(
        opcode, Type.getInternalName(owner), method, descriptor, owner.isInterface());
  }

  static void finish(MethodVisitor code, int lastOpcode) {
    code.visitInsn(lastOpcode);
    code.visitMaxs(0, 0);
  }

  private void constructor() {
    MethodVisitor code = method("<init>", void.class);
    code.visitVarInsn(ALOAD, 0);
    invoke(code, INVOKESPECIAL, Object.class, "<init>", void.class);
    finish(code, RETURN);
  }

  private void constants() {
    MethodVisitor code = writer.visitMethod(ACC_STATIC, "<clinit>", "()V", null, null);
    Class<?>[] request = {Lookup.class, String.class, Class.class, int.class};
    for (int i = 0; i < components.size(); i++) {
      String field = components.get(i).name();
      writer.visitField(ACC_STATIC | ACC_FINAL, field, COMPONENT, null, null);
      invoke(code, INVOKESTATIC, MethodHandles.class, "lookup", Lookup.class);
      code.visitLdcInsn("_");
      code.visitLdcInsn(Type.getType(RecordField.class));
      code.visitLdcInsn(i);
      invoke(code, INVOKESTATIC, MethodHandles.class, "classDataAt", Object.class, request);
      code.visitTypeInsn(CHECKCAST, Type.getInternalName(RecordField.class));
      code.visitFieldInsn(PUTSTATIC, name, field, COMPONENT);
    }
    finish(code, RETURN);
  }

  private static String descriptor(Class<?> result, Class<?>... parameters) {
    return MethodType.methodType(result, parameters).toMethodDescriptorString();
  }
}
