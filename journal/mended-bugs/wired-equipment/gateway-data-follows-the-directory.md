# A gateway without its files started a stopped fan

**Found by.** The review of 0.2.0.

**Showed.** A gateway that was started from another directory started a fan that had been stopped at its panel, and cleared the alarm.

**Cause.** Missing files were taken for a blank device, which is written its snapshot.

**Fix.** A gateway may lose everything, so the roster now says that the equipment was last overridden. A gateway without files then notes the snapshot and writes nothing. The default of `--data` is unchanged, so that existing folders are found.

**Cost.** One field in the roster. An override that began while the gateway was away and had lost its files was known to nobody, and [was written over](unseen-override-is-written-over.md).

**Test.** `OverrideTest.aGatewayWithoutItsFilesTakesItsShardsWordForIt`.

**A second look.** The shard's word was taken only if no point at all was known. An edit of the stopped point's own mapping, such as its scale, left the other points
known, and started the fan. The word is now taken unless a known point accounts for the override: `OverrideTest.anEditOfItsOwnMappingTakesTheShardsWordForIt`.

**A third look.** An edit still forgot what the gateway itself knew of the point. The fan started if the shard had yet to hear of the override, or when another
overridden point, which had accounted for the shard's word, was given back. The gateway now goes by its own record too:
`OverrideTest.anEditedPointStaysOverriddenWhenAnotherIsGivenBack` and `anEditedPointStaysOverriddenThoughOnlyItsGatewayKnewOfIt`.
