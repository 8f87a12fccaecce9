"""The building `w`, which uses proofs, `if able`, out of service and early events under the same faults as the main load."""
