# The last setting of a parameter silently won

**Who found it.** A tester of 7143d708.

**How it showed.** Two components each included `formation-time` and set `mass_fraction`, and both used the later value. A setting above an `.include` lost to one in the included file, but won below it.

**Cause.** `ParameterSubstitution` applied the settings in the order of the text, although statements may come in any order.

**Fix.** The query's options override the main file, which overrides included files. Settings of equal rank that disagree are refused. Only in the shell does a later one replace an earlier one.
Parameters are still not local to a component, which would change what `--param` means. The manual now says so.

A tester of the first fix found that it refused the file that the shell writes, and `--param` on a recorded program that had one. The shell now writes only the last setting, and a later option wins.

**Cost.** A file that sets a parameter twice must lose a line.

**Test.** `ParameterSettingsTest`.
