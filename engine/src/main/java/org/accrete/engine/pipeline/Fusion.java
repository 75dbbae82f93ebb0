package org.accrete.engine.pipeline;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.accrete.base.columns.Type;
import org.accrete.base.memory.Native;
import org.accrete.language.plan.Binding;
import org.accrete.language.plan.Expression;
import org.accrete.language.plan.Step;

/**
 * A trial of compiled rules: a probe and the arithmetic after it, as one generated loop that keeps
 * each row in the processor's registers.
 *
 * @param carried the input's registers that anything later reads
 * @param live the registers that are read after the last computation
 */
record Fusion(
    List<Integer> carried, List<Binding> bindings, List<Step.Compute> steps, List<Integer> live) {
  static final boolean ON = Boolean.getBoolean("accrete.trial.compiled");

  /** Throws {@link ArithmeticException} where the operators would record a fault. */
  interface Loop {
    /**
     * @param fields for each binding, its address, stride, base and mask
     * @param runs for each run of matches, its input row, its first row in the file and its length
     */
    void run(long[] fields, int[] runs, int runsEnd, long[][] input, long[][] output);
  }

  private static final Map<Fusion, Loop> COMPILED = new ConcurrentHashMap<>();
  private static final MethodTypeDesc BINARY = MethodTypeDesc.of(CD_long, CD_long, CD_long);
  private static final ClassDesc COLUMNS = CD_long.arrayType(2);

  static boolean handles(Expression expression) {
    return switch (expression) {
      case Expression.Register _, Expression.Constant _ -> expression.type() == Type.NUMBER;
      case Expression.Apply apply ->
          switch (apply.operator()) {
            case ADD, SUBTRACT, MULTIPLY, DIVIDE, MODULO ->
                apply.operands().stream().allMatch(Fusion::handles);
            default -> false;
          };
      default -> false;
    };
  }

  Loop loop() {
    return COMPILED.computeIfAbsent(this, Fusion::compile);
  }

  private Loop compile() {
    MethodTypeDesc run =
        MethodTypeDesc.of(
            MTD_void.returnType(),
            CD_long.arrayType(),
            CD_int.arrayType(),
            CD_int,
            COLUMNS,
            COLUMNS);
    byte[] bytes =
        ClassFile.of()
            .build(
                ClassDesc.of(Fusion.class.getName() + "Loop"),
                type ->
                    type.withInterfaceSymbols(ClassDesc.of(Loop.class.getName()))
                        .withMethodBody(
                            INIT_NAME,
                            MTD_void,
                            ClassFile.ACC_PUBLIC,
                            code ->
                                code.aload(0)
                                    .invokespecial(CD_Object, INIT_NAME, MTD_void)
                                    .return_())
                        .withMethodBody("run", run, ClassFile.ACC_PUBLIC, this::body));
    try {
      Class<?> loop = MethodHandles.lookup().defineHiddenClass(bytes, true).lookupClass();
      return (Loop) loop.getDeclaredConstructor().newInstance();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("a compiled rule cannot be loaded", e);
    }
  }

  private void body(CodeBuilder code) {
    int[] fields = new int[4 * bindings.size()];
    for (int i = 0; i < fields.length; i++) {
      fields[i] = keep(code.aload(1).loadConstant(i).laload(), TypeKind.LONG);
    }
    Map<Integer, Integer> outputs = new HashMap<>();
    for (int register : live) {
      outputs.put(
          register, keep(code.aload(5).loadConstant(register).aaload(), TypeKind.REFERENCE));
    }
    int row = keep(code.iconst_0(), TypeKind.INT);
    int run = keep(code.iconst_0(), TypeKind.INT);
    Label done = code.newLabel();
    Label nextRun = code.newBoundLabel();
    code.iload(run).iload(3).if_icmpge(done);
    Map<Integer, Integer> values = new HashMap<>();
    for (int register : carried) {
      code.aload(4).loadConstant(register).aaload().aload(2).iload(run).iaload().laload();
      values.put(register, keep(code, TypeKind.LONG));
    }
    int[] addresses = new int[bindings.size()];
    for (int i = 0; i < addresses.length; i++) {
      code.aload(2).iload(run).iconst_1().iadd().iaload().i2l().lload(fields[4 * i + 1]).lmul();
      addresses[i] = keep(code.lload(fields[4 * i]).ladd(), TypeKind.LONG);
    }
    int end =
        keep(code.aload(2).iload(run).iconst_2().iadd().iaload().iload(row).iadd(), TypeKind.INT);
    code.iinc(run, 3);
    Label nextRow = code.newBoundLabel();
    code.iload(row).iload(end).if_icmpge(nextRun);
    for (int i = 0; i < addresses.length; i++) {
      code.lload(addresses[i])
          .invokestatic(
              ClassDesc.of(Native.class.getName()), "getLong", MethodTypeDesc.of(CD_long, CD_long));
      code.lload(fields[4 * i + 3]).land().lload(fields[4 * i + 2]).ladd();
      values.put(bindings.get(i).register(), keep(code, TypeKind.LONG));
      code.lload(addresses[i]).lload(fields[4 * i + 1]).ladd().lstore(addresses[i]);
    }
    for (Step.Compute step : steps) {
      push(code, step.value(), values);
      values.put(step.register(), keep(code, TypeKind.LONG));
    }
    live.forEach(r -> code.aload(outputs.get(r)).iload(row).lload(values.get(r)).lastore());
    code.iinc(row, 1).goto_(nextRow).labelBinding(done).return_();
  }

  private static void push(CodeBuilder code, Expression expression, Map<Integer, Integer> values) {
    switch (expression) {
      case Expression.Register register -> code.lload(values.get(register.index()));
      case Expression.Constant constant -> code.loadConstant(constant.bits());
      case Expression.Apply apply -> {
        apply.operands().forEach(operand -> push(code, operand, values));
        ClassDesc math = ClassDesc.of(Math.class.getName());
        switch (apply.operator()) {
          case ADD -> code.invokestatic(math, "addExact", BINARY);
          case SUBTRACT -> code.invokestatic(math, "subtractExact", BINARY);
          case MULTIPLY -> code.invokestatic(math, "multiplyExact", BINARY);
          case DIVIDE -> code.invokestatic(math, "divideExact", BINARY);
          default -> code.lrem();
        }
      }
      default -> throw new IllegalArgumentException("not compiled: " + expression);
    }
  }

  /** Moves the top of the stack to a new local variable. */
  private static int keep(CodeBuilder code, TypeKind kind) {
    int local = code.allocateLocal(kind);
    code.storeLocal(kind, local);
    return local;
  }
}
