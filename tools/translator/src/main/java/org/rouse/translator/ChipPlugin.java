package org.rouse.translator;

import org.teavm.dependency.AbstractDependencyListener;
import org.teavm.dependency.DependencyAgent;
import org.teavm.interop.Export;
import org.teavm.model.ClassReader;
import org.teavm.model.MethodReader;
import org.teavm.vm.spi.TeaVMHost;
import org.teavm.vm.spi.TeaVMPlugin;

/** Adds {@link JavaArithmetic} to TeaVM, and keeps the methods that only C calls. */
public final class ChipPlugin extends AbstractDependencyListener implements TeaVMPlugin {
    @Override
    public void install(TeaVMHost host) {
        host.add(new JavaArithmetic());
        host.add(this);
    }

    @Override
    public void classReached(DependencyAgent agent, String name) {
        ClassReader type = agent.getClassSource().get(name);
        if (type != null && name.startsWith("org.rouse.")) {
            for (MethodReader method : type.getMethods()) {
                if (method.getAnnotations().get(Export.class.getName()) != null) {
                    agent.linkMethod(method.getReference()).use();
                }
            }
        }
    }
}
