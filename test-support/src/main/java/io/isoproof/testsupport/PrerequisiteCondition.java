package io.isoproof.testsupport;

import java.util.stream.Stream;
import org.junit.jupiter.api.extension.ConditionEvaluationResult;
import org.junit.jupiter.api.extension.ExecutionCondition;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.platform.commons.support.AnnotationSupport;

/** Implements {@link Requires}. */
final class PrerequisiteCondition implements ExecutionCondition {
  @Override
  public ConditionEvaluationResult evaluateExecutionCondition(ExtensionContext context) {
    return AnnotationSupport.findAnnotation(context.getElement(), Requires.class).stream()
        .flatMap(annotation -> Stream.of(annotation.value()))
        .flatMap(prerequisite -> prerequisite.findSkipReason().stream())
        .map(ConditionEvaluationResult::disabled)
        .findFirst()
        .orElse(ConditionEvaluationResult.enabled("no prerequisite is missing"));
  }
}
