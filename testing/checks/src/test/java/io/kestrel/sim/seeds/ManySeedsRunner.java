package io.kestrel.sim.seeds;

import io.kestrel.sim.seeds.Seeds.Run;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ForkJoinTask;
import java.util.stream.LongStream;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.platform.commons.support.ReflectionSupport;

/** Carries out {@link OnManySeeds}. The seeds are forked into the pool that runs the tests, so they take no more cores than it has. */
final class ManySeedsRunner implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
            Invocation<Void> invocation, ReflectiveInvocationContext<Method> call, ExtensionContext context)
            throws Throwable {
        if (System.getProperty(Seeds.SEED_PROPERTY) != null) {
            invocation.proceed();
            return;
        }
        invocation.skip();
        Method method = call.getExecutable();
        Class<?> type = context.getRequiredTestClass();
        OnManySeeds rule =
                (method.isAnnotationPresent(OnManySeeds.class) ? method : type).getAnnotation(OnManySeeds.class);
        Runnable test = () -> ReflectionSupport.invokeMethod(
                method, ReflectionSupport.newInstance(type), call.getArguments().toArray());

        List<Long> slowSeeds = run(rule, Boolean.getBoolean("sim.allSeeds"), test);

        if (!slowSeeds.isEmpty()) {
            System.out.println(type.getSimpleName() + "." + method.getName() + call.getArguments()
                    + " was slow on seeds " + slowSeeds + " of " + rule.seeds());
        }
    }

    @Override
    public void interceptTestTemplateMethod(
            Invocation<Void> invocation, ReflectiveInvocationContext<Method> call, ExtensionContext context)
            throws Throwable {
        interceptTestMethod(invocation, call, context);
    }

    /** Returns the seeds on which the test was slow, if the rule allows that many. */
    static List<Long> run(OnManySeeds rule, boolean wantsAll, Runnable test) {
        List<Run> runs =
                LongStream.rangeClosed(1, rule.seeds()).mapToObj(Run::new).toList();
        List<Run> waiting = new ArrayList<>(runs);
        if (!wantsAll) {
            runOne(waiting.removeFirst(), test);
            if (runs.getFirst().isSlow() == rule.expectsSlow()) {
                return judge(runs.subList(0, 1), 1, rule);
            }
        }
        ForkJoinTask.invokeAll(waiting.stream()
                .map(run -> ForkJoinTask.adapt(() -> runOne(run, test)))
                .toList());
        return judge(runs, rule.fastOn(), rule);
    }

    /** The failure is no {@link AssertionError}, so that the test of a known shortfall in speed cannot hide it. */
    private static void runOne(Run run, Runnable test) {
        try {
            ScopedValue.where(Seeds.RUN, run).run(test);
        } catch (AssertionError | RuntimeException failure) {
            throw new IllegalStateException(
                    "Failed with -Drig.seed=" + run.seed() + ": " + failure.getMessage(), failure);
        }
    }

    private static List<Long> judge(List<Run> runs, int fastOn, OnManySeeds rule) {
        List<Run> slow = runs.stream().filter(Run::isSlow).toList();
        List<Long> seeds = slow.stream().map(Run::seed).toList();
        boolean missesDefault = !rule.excusesDefaultSeed() && slow.stream().anyMatch(Run::isDefault);
        if (runs.size() - slow.size() < fastOn || missesDefault) {
            throw new AssertionError(
                    "Slow on seeds " + seeds + ", but " + fastOn + " of " + runs.size()
                            + " must be fast, the default seed among them; repeat one with -Drig.seed=N.",
                    slow.getFirst().missedLimits().getFirst());
        }
        return seeds;
    }
}
