package io.kinetra.sim.scale;

import java.io.IOException;
import java.io.InputStream;
import java.util.HashSet;
import java.util.Set;
import net.bytebuddy.jar.asm.ClassReader;
import net.bytebuddy.jar.asm.ClassVisitor;
import net.bytebuddy.jar.asm.ClassWriter;
import net.bytebuddy.jar.asm.Label;
import net.bytebuddy.jar.asm.MethodVisitor;
import net.bytebuddy.jar.asm.Opcodes;
import net.bytebuddy.jar.asm.Type;

/**
 * Loads its own copy of Kinetra, in which the core and its collections count each method call and
 * each loop iteration. So it also finds the scans and rehashes that nobody thought of counting.
 */
public final class OperationCounter extends ClassLoader {
  private static final String DATA_LOOP = "io.kinetra.core.DataLoop";
  private static final Set<String> INPUT_METHODS =
      Set.of("poll", "handleClusterState", "handleDatagram", "handleTurn", "getStatus");

  private static Thread loopThread;
  private static long count;
  private static long maxCount;

  OperationCounter() {
    super(OperationCounter.class.getClassLoader());
  }

  public static void beginInput() {
    loopThread = Thread.currentThread();
    count = 0;
  }

  public static void addOperation() {
    if (Thread.currentThread() == loopThread) {
      count++;
    }
  }

  public static void endInput() {
    maxCount = Math.max(maxCount, count);
  }

  /** Returns the most operations of one call of a data loop since the last call of this method. */
  public static long takeMaxCount() {
    long result = maxCount;
    maxCount = 0;
    return result;
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    boolean isCounted = name.startsWith("io.kinetra.core.") || name.startsWith("it.unimi.dsi.");
    if (name.equals(getClass().getName()) || !(isCounted || name.startsWith("io.kinetra."))) {
      return super.loadClass(name, resolve);
    }
    synchronized (getClassLoadingLock(name)) {
      Class<?> loaded = findLoadedClass(name);
      if (loaded != null) {
        return loaded;
      }
      try (InputStream file = getResourceAsStream(name.replace('.', '/') + ".class")) {
        if (file == null) {
          throw new ClassNotFoundException(name);
        }
        byte[] bytes = isCounted ? instrumentClass(name, file.readAllBytes()) : file.readAllBytes();
        return defineClass(name, bytes, 0, bytes.length);
      } catch (IOException e) {
        throw new ClassNotFoundException(name, e);
      }
    }
  }

  private static byte[] instrumentClass(String className, byte[] bytes) {
    ClassWriter writer = new ClassWriter(0);
    ClassVisitor visitor =
        new ClassVisitor(Opcodes.ASM9, writer) {
          @Override
          public MethodVisitor visitMethod(
              int access, String name, String descriptor, String signature, String[] exceptions) {
            return new CountingVisitor(
                super.visitMethod(access, name, descriptor, signature, exceptions),
                className.equals(DATA_LOOP) && INPUT_METHODS.contains(name));
          }
        };
    new ClassReader(bytes).accept(visitor, 0);
    return writer.toByteArray();
  }

  private static final class CountingVisitor extends MethodVisitor {
    private final Set<Label> earlierLabels = new HashSet<>();
    private final boolean isInput;

    CountingVisitor(MethodVisitor next, boolean isInput) {
      super(Opcodes.ASM9, next);
      this.isInput = isInput;
    }

    @Override
    public void visitCode() {
      super.visitCode();
      insertCall(isInput ? "beginInput" : "addOperation");
    }

    @Override
    public void visitLabel(Label label) {
      earlierLabels.add(label);
      super.visitLabel(label);
    }

    @Override
    public void visitJumpInsn(int opcode, Label target) {
      if (earlierLabels.contains(target)) {
        insertCall("addOperation");
      }
      super.visitJumpInsn(opcode, target);
    }

    @Override
    public void visitInsn(int opcode) {
      if (isInput && opcode >= Opcodes.IRETURN && opcode <= Opcodes.RETURN) {
        insertCall("endInput");
      }
      super.visitInsn(opcode);
    }

    private void insertCall(String methodName) {
      String owner = Type.getInternalName(OperationCounter.class);
      super.visitMethodInsn(Opcodes.INVOKESTATIC, owner, methodName, "()V", false);
    }
  }
}
