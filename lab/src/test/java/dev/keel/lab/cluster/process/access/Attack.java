package dev.keel.lab.cluster.process.access;

import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/**
 * A full-sized attack on real brokers. These are timed and can fill three default heaps, so they
 * run only on request. Other tests check each defence's mechanism.
 */
@Retention(RetentionPolicy.RUNTIME)
@EnabledIfSystemProperty(named = "keel.attacks", matches = "true")
@interface Attack {}
