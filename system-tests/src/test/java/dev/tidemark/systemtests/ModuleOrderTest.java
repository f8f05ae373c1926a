package dev.tidemark.systemtests;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static dev.tidemark.systemtests.ProductClasses.CLASSES;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import java.io.ObjectInputStream;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ModuleOrderTest {
    private static final List<String> PRODUCT_MODULES =
            List.of("core", "sql", "dataflow", "transport", "log", "commit", "worker", "gateway", "upgrade", "server");

    @Test
    void modulesDependOnlyOnEarlierModules() {
        for (int index = 0; index < PRODUCT_MODULES.size(); index++) {
            List<String> laterModules = new ArrayList<>(PRODUCT_MODULES.subList(index + 1, PRODUCT_MODULES.size()));
            laterModules.add("workload");
            assertIndependent(PRODUCT_MODULES.get(index), laterModules);
        }
    }

    @Test
    void packagesHaveNoCycles() {
        slices().matching("dev.tidemark.(**)").should().beFreeOfCycles().check(CLASSES);
    }

    @Test
    void noTwoTopLevelClassesHaveOneName() {
        assertThat(CLASSES.stream()
                        .filter(JavaClass::isTopLevelClass)
                        .map(JavaClass::getSimpleName)
                        .filter(name -> !name.equals("package-info")))
                .doesNotHaveDuplicates();
    }

    @Test
    void workloadIsAnOrdinaryClient() {
        assertIndependent("workload", PRODUCT_MODULES);
    }

    @Test
    void gatewayReachesWorkersOnlyThroughTheProtocol() {
        assertIndependent("gateway", List.of("worker"));
    }

    @Test
    void noClassUsesJavaDeserialization() {
        noClasses()
                .should()
                .dependOnClassesThat()
                .areAssignableTo(ObjectInputStream.class)
                .check(CLASSES);
    }

    private static void assertIndependent(String module, List<String> otherModules) {
        noClasses()
                .that()
                .resideInAPackage(getPackagePattern(module))
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(otherModules.stream()
                        .map(ModuleOrderTest::getPackagePattern)
                        .toArray(String[]::new))
                .check(CLASSES);
    }

    private static String getPackagePattern(String module) {
        return "dev.tidemark." + module + "..";
    }
}
