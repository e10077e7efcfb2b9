# A resume has an identity

## The problem

Two resumes of one holder looked alike, so three places guessed whose the newer fence was. Java guessed "a rival's", and failed for nothing ([wrong-1014](bugs/wrong-1014-a-rightful-resume-failed.md)).
The C relay and the SoupBinTCP login guessed "mine", and displaced a successor ([wrong-1012](bugs/wrong-1012-a-woken-gateway-displaced-its-successor.md)).
The model has both guesses, as `pub-own-fence` and `pub-adopted-fence`. Each fails within 30 states.

## Where the nonce is

| option | verdict |
|---|---|
| In the leader's memory | Lost at each election, which is when answers are lost. |
| A new field of the fence and the client's line | A checkpoint must fit in a stride, and the lines fill it: 8 more bytes for each would cost over a fifth of the client IDs. |
| **In the token** | Chosen. The token is in every fence and checkpoint already, so no stored format changes. |

A resumption's token had 32 bits for the time at which it began, by which two resumptions were ordered. Only a client of 0.2.0 resumed by its code alone. Every later one names the generation that it replaces,
so that order decided nothing any more. It is deleted, and those bits are the nonce. Two rivals draw the same one once in 4 billion times.
A leader of 0.3.0 still reads them as a time, and turns a resume away if that falls within its wait: about once in 4 billion for each millisecond of it.

The leader answers `OPENED` to a request that finds its own token one generation on. It needs an option for that, as two resumptions of 0.3.0 can share a token (`pub-shared-token`).
The nonce is never in a `Holder`, since a holder is what rivals share. For a C gateway the relay draws it, and the library saves it with the holder.

**A second relay then gets the first one's token, with no fence between them.** A frozen relay's message could get in after the next had refused it. So a relay sends nothing until the library has saved the new holder,
after which the next resume has another generation.

A library of 0.3.0 saves no nonce. The first plan was to end each of its doubts as `OPEN_AGAIN`. But only the program that has a holder ever resumes it as the same program, so a constant serves, unless a rollback has had two programs win one generation.

## Who resumed

An engine must cancel on a standby's resume, and not on a living program's. The SoupBinTCP rule below needs a third kind. A token has no free bit, as 0.3.0 fills all 43 above the code.
But 11 of those are the *turn*, a sum that anyone can work out from the fence's generation and history. So the resumer is added to the turn, and every token of 0.3.0 reads as a successor's.

Whether a fence is an event is a flag in its payload, and not read from the token. The leader decides it once, by the cluster's version, so every copy of a service agrees, and old records keep their meaning.
A gateway that has been reported `silent` does get an `opened`. Otherwise it could be reported as silent twice with nothing between.

## SoupBinTCP

A login has no room for a nonce. A client whose Login Accepted was lost, and one that has been replaced, send the same bytes. They differ only in whether the newer session has a client.

| option | verdict |
|---|---|
| Fenced if the newer session has published | Misses a successor that has yet to, and needs a bit in each client's line. |
| Fenced while the newer session is connected | Misses a successor that is reconnecting (`login-no-confirming`). |
| Send Login Accepted first, and fence at the first packet | The name is then a saved nonce, and no redirect is needed. But a successor that had been accepted would not yet hold the ID, and its number could be out of date. |
| The relay logs that a session ended unheard | The usual way to lose a Login Accepted is that the relay dies. |
| **Open as unheard, and confirm by a second fence at the first packet** | Chosen. The older name gets the newer only if that is unheard and has departed, which the log says already. |

The second fence is the same program's, so it is no event, and the session keeps its name. A name may therefore be two fences behind an unheard session.

## What is left

- A SoupBinTCP successor that logs in, sends nothing at all and is disconnected cannot be told from a lost Login Accepted. Whichever of the two comes back first has the ID. No rule can do better with what a login carries.
- A client that sends a heartbeat before it has its Login Accepted, and then loses that, is told that it is fenced.
- Before the raise to version 10, a leader or relay may be of 0.3.0. A resume that finds a resumption with its code one generation on, and is not recognised, then ends as `OPEN_AGAIN`.
