package dev.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaCodeUnit;
import com.tngtech.archunit.core.domain.JavaCodeUnitReference;
import com.tngtech.archunit.core.domain.JavaConstructor;
import com.tngtech.archunit.core.domain.JavaMember;
import com.tngtech.archunit.core.domain.JavaModifier;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

/**
 * Two threads deadlock if each starts to initialize a class that the other's initialization needs. A node that restarts
 * under load uses many classes for the first time on several event loops at once, so no such cycle may exist.
 */
class ClassInitializationTest {
    @Test
    void noClassesNeedEachOtherToInitialize() {
        MutableGraph<JavaClass> dependencies = GraphBuilder.directed().build();
        for (JavaClass type : ProductClasses.CLASSES) {
            Set<JavaClass> requiredTypes = new HashSet<>(listInitializedSupertypes(type));
            type.getStaticInitializer()
                    .ifPresent(initializer -> collectUsedTypes(initializer, new HashSet<>(), requiredTypes));
            requiredTypes.remove(type);
            requiredTypes.forEach(requiredType -> dependencies.putEdge(type, requiredType));
        }

        assertThat(dependencies.edges())
                .isNotEmpty()
                .filteredOn(edge ->
                        Graphs.reachableNodes(dependencies, edge.target()).contains(edge.source()))
                .map(edge -> edge.source().getName() + " -> " + edge.target().getName())
                .isEmpty();
    }

    /** A class initializes its superclass, and those of its interfaces that have default methods (JLS 12.4.2). */
    private static Set<JavaClass> listInitializedSupertypes(JavaClass type) {
        Set<JavaClass> supertypes = new HashSet<>();
        if (!type.isInterface()) {
            type.getRawSuperclass().ifPresent(supertypes::add);
            type.getAllRawInterfaces().stream()
                    .filter(supertype -> supertype.getMethods().stream()
                            .anyMatch(method ->
                                    !isStatic(method) && !method.getModifiers().contains(JavaModifier.ABSTRACT)))
                    .forEach(supertypes::add);
        }
        return supertypes;
    }

    /** Follows the calls of {@code code} as declared, without overriding methods and the bodies of lambdas. */
    private static void collectUsedTypes(JavaCodeUnit code, Set<JavaCodeUnit> visited, Set<JavaClass> usedTypes) {
        if (!code.getOwner().getName().startsWith("dev.tidemark.") || !visited.add(code)) {
            return;
        }
        for (JavaAccess<?> access : code.getAccessesFromSelf()) {
            JavaMember member = access.getTarget().resolveMember().orElse(null);
            if (member == null || access.isDeclaredInLambda() || access instanceof JavaCodeUnitReference<?>) {
                continue;
            }
            if (isStatic(member) || member instanceof JavaConstructor) {
                usedTypes.add(member.getOwner());
            }
            if (member instanceof JavaCodeUnit callee) {
                collectUsedTypes(callee, visited, usedTypes);
            }
        }
    }

    private static boolean isStatic(JavaMember member) {
        return member.getModifiers().contains(JavaModifier.STATIC);
    }
}
