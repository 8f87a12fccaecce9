package org.rouse.coordinator;

/** The newest certificate that the cluster has seen of a coordinator or gateway. The first has generation 0. */
public record SeenCertificate(String node, int generation, boolean revoked) {}
