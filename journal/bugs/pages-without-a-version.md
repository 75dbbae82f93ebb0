# Pages that named no version could mix two

**Found by** an independent review of 7143d708.

**How it showed.** By reading: a client that left out `version` lost or repeated rows if the relation was changed or compacted between two pages.

**Cause.** [The first fix](stored-pages.md) left the parameter optional.

**Fix.** A page that does not begin at row 0 is refused without it. The manual already told clients to send it.

**Cost.** A client that reads text or blocks first asks for an empty page in JSON.

**Test.** `test_a_later_page_must_name_its_version`.
