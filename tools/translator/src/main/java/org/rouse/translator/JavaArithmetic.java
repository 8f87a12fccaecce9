package org.rouse.translator;

import java.util.ArrayList;
import java.util.List;
import org.rouse.translator.standins.Casts;
import org.teavm.model.BasicBlock;
import org.teavm.model.ClassHolder;
import org.teavm.model.ClassHolderTransformer;
import org.teavm.model.ClassHolderTransformerContext;
import org.teavm.model.Instruction;
import org.teavm.model.MethodHolder;
import org.teavm.model.MethodReference;
import org.teavm.model.Program;
import org.teavm.model.instructions.BinaryInstruction;
import org.teavm.model.instructions.BinaryOperation;
import org.teavm.model.instructions.CastNumberInstruction;
import org.teavm.model.instructions.IntegerConstantInstruction;
import org.teavm.model.instructions.InvocationType;
import org.teavm.model.instructions.InvokeInstruction;
import org.teavm.model.instructions.NumericOperandType;

/**
 * Spells out what Java defines and C does not, since TeaVM writes each operator as C's. A shift's count is taken modulo the
 * width, without which the library's AES is wrong. A cast to a whole number saturates.
 */
final class JavaArithmetic implements ClassHolderTransformer {
    @Override
    public void transformClass(ClassHolder type, ClassHolderTransformerContext context) {
        if (type.getName().equals(Casts.class.getName())) {
            return;
        }
        for (MethodHolder method : type.getMethods()) {
            Program program = method.getProgram();
            if (program != null) {
                for (Instruction instruction : instructions(program)) {
                    if (instruction instanceof BinaryInstruction binary && isShift(binary.getOperation())) {
                        maskCount(program, binary);
                    } else if (instruction instanceof CastNumberInstruction cast
                            && !isWhole(cast.getSourceType())
                            && isWhole(cast.getTargetType())) {
                        saturate(cast);
                    }
                }
            }
        }
    }

    private static List<Instruction> instructions(Program program) {
        List<Instruction> all = new ArrayList<>();
        for (BasicBlock block : program.getBasicBlocks()) {
            block.forEach(all::add);
        }
        return all;
    }

    private static boolean isShift(BinaryOperation operation) {
        return operation == BinaryOperation.SHIFT_LEFT
                || operation == BinaryOperation.SHIFT_RIGHT
                || operation == BinaryOperation.SHIFT_RIGHT_UNSIGNED;
    }

    private static boolean isWhole(NumericOperandType type) {
        return type == NumericOperandType.INT || type == NumericOperandType.LONG;
    }

    private static void maskCount(Program program, BinaryInstruction shift) {
        IntegerConstantInstruction mask = new IntegerConstantInstruction();
        mask.setConstant(shift.getOperandType() == NumericOperandType.LONG ? Long.SIZE - 1 : Integer.SIZE - 1);
        mask.setReceiver(program.createVariable());
        BinaryInstruction count = new BinaryInstruction(BinaryOperation.AND, NumericOperandType.INT);
        count.setFirstOperand(shift.getSecondOperand());
        count.setSecondOperand(mask.getReceiver());
        count.setReceiver(program.createVariable());
        shift.insertPrevious(mask);
        shift.insertPrevious(count);
        shift.setSecondOperand(count.getReceiver());
    }

    private static void saturate(CastNumberInstruction cast) {
        boolean toLong = cast.getTargetType() == NumericOperandType.LONG;
        InvokeInstruction call = new InvokeInstruction();
        call.setType(InvocationType.SPECIAL);
        // C widens a float argument by itself.
        call.setMethod(new MethodReference(
                Casts.class, toLong ? "toLong" : "toInt", double.class, toLong ? long.class : int.class));
        call.setArguments(cast.getValue());
        call.setReceiver(cast.getReceiver());
        cast.replace(call);
    }
}
