# A settings write rounded a product's decimal

Found by an independent test (model-run). `1799510400.123456789` became `1799510400.1234567`.

`ZoneSettings` read decimals as doubles, and a write stores all settings again. It now reads `BigDecimal`. Test:
`ZoneSettingsTest.keepsTheDigitsOfAnUnknownSetting`. It failed with the fix disabled, and the reproducer holds (one run).
