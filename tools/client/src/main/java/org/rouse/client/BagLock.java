package org.rouse.client;

/** A bag that a transaction holds, or a device that has yet to apply its part: then its state is {@code pending} or {@code overdue}. */
public record BagLock(String bag, String txn, String state) {}
