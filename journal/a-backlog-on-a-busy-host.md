# A backlog on a busy host

**The question for a borrowed machine.** Do the audit's three scenarios at the peak keep every rule, and if not, where do the messages wait? Does a wiped node copy a long log of real messages to its disk at the peak?
Each run needs 32 quiet cores for two to five minutes. One machine answers it.
