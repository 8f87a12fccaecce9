package org.rouse.client;

/** The newest certificate that the cluster has seen of a coordinator or gateway. The first has generation 0. */
public record NodeCertificate(String node, int generation, boolean revoked) {}
