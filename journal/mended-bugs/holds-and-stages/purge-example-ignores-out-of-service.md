# The `lab-purge` example ignored a sensor that was out of service

**Found** in a trial of 0.5.0 on real processes.

**Showed.** A lab whose CO2 sensor was taken out of service was never purged, though a broken or silent sensor starts the purge.

**Cause.** `purge` and `airflow-lost` list the bad states one by one, without `out-of-service` and `mismatch`.

**Fix.** Both rules list those states too.

**Cost.** None.

**Test.** `FailingExamplePlantTest#aLabWhoseSensorIsOutOfServiceIsPurged`.
