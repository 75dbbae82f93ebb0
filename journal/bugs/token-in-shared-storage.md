# Any local file could read the console's token

**Found by** a developer who restored two checks that had gone when [the console moved into a file](forged-answers-on-loopback.md#the-console). One was that the tab does not store the whole token.

**How it showed.** After signing in, the same tab opened another HTML file, which read the operator's token from `sessionStorage`. Another user of the machine could have supplied that file.

**Cause.** Chromium gives all `file:` pages one storage. The move had assumed that each file has its own.

**Fix.** The token is stored under a one-time pad, which at first the console's own address held.

**Test.** `test_no_other_page_finds_the_token_in_the_tab`. The other lost check is back as `test_a_reload_outlives_a_restart_of_its_node`, and passed as it was.

## Three more ways

A developer who took up the first of these found the others. Each was shown in Chromium, by a second file in the console's tab.

| what that file could do | fix |
| --- | --- |
| Read the editor's drafts. | They are stored encrypted, under a key that is derived from the token (`private-storage.js`). |
| Read the pad, and so the token. We were wrong that a file is not told earlier addresses: `navigation.entries()` lists them. | The pad is now in `history.state`, which that list does not give. We first told the page to send no referrer, which should hide its addresses, but Chromium still listed them. |
| Add an `https://` address to the stored list of nodes. When its own node failed, the console asked there, and over TLS it sends the whole token. | Only hosts and ports are stored. Without TLS the console asks only on loopback, with a bound token. |

We first encrypted the drafts of served pages too. A tester found that with `--insecure-plaintext` a reload then lost them, since browsers give such a page no cryptography.
A served page has its own storage, and keeps them as they are (`test_a_served_page_keeps_its_draft_though_it_cannot_encrypt`).

Keeping drafts in `history.state` needs no key, but browsers limit how often a page may write there, and the editor writes at every keystroke.

**Cost.** A draft reaches the storage a moment after it is typed. After a reload, only the token that wrote a draft can read it. Opening a copy of the console's address no longer signs the tab in.

**Tests.** The last three of `test_console_impostor.py`, and `test_drafts_that_fill_the_tabs_storage_displace_the_oldest`.
