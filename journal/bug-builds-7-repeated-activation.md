# A second activation served a replaced import

Found by an independent test (model-run). Also history-9. DNS went from the old zone to a wrong file, and only then to the
corrected one.

The second import's pass was marked as not delaying activation, because an activation was pending then. The mark outlived that
activation. [The rule for the domain key](bug-builds-8-merged-suspension.md) compares versions instead. Test:
`ActivationTest.makesASecondActivationWaitForTheImportAfterTheFirst`. It failed with the fix disabled, and the reproducer holds
(one run).
