package org.rouse.translator;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import org.rouse.chip.ChipMain;
import org.teavm.tooling.ConsoleTeaVMToolLog;
import org.teavm.tooling.TeaVMProblemRenderer;
import org.teavm.tooling.TeaVMTargetType;
import org.teavm.tooling.TeaVMTool;
import org.teavm.tooling.TeaVMToolException;
import org.teavm.vm.TeaVMOptimizationLevel;

/** Writes the firmware on the class path as C, in the folder that it is given. All of it is included by {@code all.c}. */
public final class Translator {
    private Translator() {}

    public static void main(String[] arguments) throws IOException, TeaVMToolException {
        Path folder = Path.of(arguments[0]);
        TeaVMTool tool = new TeaVMTool();
        tool.setTargetType(TeaVMTargetType.C);
        tool.setMainClass(ChipMain.class.getName());
        tool.setTargetDirectory(folder.toFile());
        tool.setOptimizationLevel(TeaVMOptimizationLevel.ADVANCED);
        tool.setObfuscated(true);
        tool.setClassPath(Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
                .map(File::new)
                .toList());
        tool.generate();
        if (!tool.getProblemProvider().getSevereProblems().isEmpty()) {
            TeaVMProblemRenderer.describeProblems(
                    tool.getDependencyInfo().getCallGraph(), tool.getProblemProvider(), new ConsoleTeaVMToolLog(false));
            System.err.println("The firmware uses something that TeaVM's class library lacks. Write it another way.");
            System.exit(1);
        }
        GeneratedCode code = new GeneratedCode(folder);
        CompilerDefects.mend(code);
        RuntimeEdits.apply(code);
        ThriftEdits.apply(code);
        code.save();
    }
}
