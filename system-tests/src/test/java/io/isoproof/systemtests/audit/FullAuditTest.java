package io.isoproof.systemtests.audit;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** Marks a test that only {@code bin/audit} runs. It needs root, and takes minutes of 4 cores. */
@Target(ElementType.TYPE)
@Retention(RetentionPolicy.RUNTIME)
@EnabledIfSystemProperty(named = "isoproof.audit.full", matches = "true")
@interface FullAuditTest {}
