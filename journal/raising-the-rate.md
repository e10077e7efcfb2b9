# Raising the rate, thread by thread

**Problem.** A quiet machine held 4.5M messages a second from 400 sockets, and 4.9M from 8. The aims are 5M, and 8M and then 11M.
A thread that sees every message has 200 ns for each at 5M, 125 at 8M and 91 at 11M.
