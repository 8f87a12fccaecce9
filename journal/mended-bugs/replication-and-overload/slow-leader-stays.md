# A slow leader kept its building

**How it showed.** Two followers were short of processor time for 4 s each. When the leader then slowed, it kept its building, and events waited up to 30 s.

**Cause.** A starved node rests only if half of the others are fit, and `LeaderEligibility` counted a node that was merely resting as unfit. Ending rests
early while most nodes rest mended the first example. It left the case of one resting node beside one that lags or is down.

**Fix.** A node is fit if it keeps up. The leader then rests too, most nodes are resting, and so the earlier rest ends.

**Cost.** Trouble that goes round the nodes changes leaders more often.

**Test.** `ClusterTest.aStarvedLeaderHandsOverToANodeThatIsOnlyResting`, and `starvationThatGoesRoundTheNodesDoesNotLeaveMostOfThemResting`.
