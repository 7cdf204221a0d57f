# Spark ignored `timestamp` on a view of SQL text

**Found by.** A model that tested the connectors and wrote none of the code. The model that fixed it found the variants.

**Symptom.** A read with `timestamp` gave the latest rows for a view of SQL text, a permanent view, a common table
expression, and any view if the jar was added to a running session. `load()` ignored `timestampAsOf`. Spark itself
refuses `TIMESTAMP AS OF`.

**Cause.** `ViewOptionsCheck` searched the stored plan of a temporary view, and these have none. It also ran before
`IDENTIFIER(expression)` had a value. A running session loads no extension.

**Fix.** All are refused. The check analyzes the relation by itself, and compares the options of its Nyala tables. It wraps
the plan builder of `IDENTIFIER`. `ExtensionInstaller` adds the rules to a running analyzer by reflection, since Spark has
no method for that; if that fails, so does the statement.

**Failed attempts.** Spark substitutes a common table expression, and drops its options, before any extension runs. The
origin of the reference covers only its name, so a search in that fragment found nothing; Spark's lexer now reads the two
tokens after it. Applying the timestamp instead was rejected: a view's tables may have their own, or be in other clusters.

**Tests.** `NyalaDataSourceTest.timestampIsRefusedOnEveryKindOfView`, `runningSessionGetsTheExtension`,
`statementThatInstallsTheExtensionIsChecked`, `optionsOfCommonTableExpressionAreRefused` and `timeTravelIsRefused`.

**Cost.** A relation with one of these options is analyzed twice. The statement that installs the rules has passed most of
them, so it fails once if it could have read a global temporary view of another session.

**The installing statement.** It still ignored the options of a common table expression, because it gets only the check
rule, for which Spark has inlined the references. But a reference leaves its alias, with the origin of its name, above the
alias of the definition. The check rule now looks for that pair. A mere projection below the alias does not count,
since Spark may add one above a table, as for `CHAR` columns. Tests: `installingStatementRefusesOptionsOfCommonTableExpression`,
which replaces the expected failure, and `optionsOfOtherRelationsAreAccepted`.
