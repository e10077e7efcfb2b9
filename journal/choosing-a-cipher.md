# Choosing a cipher

OpenSSL through `java.lang.foreign` where the host has it, and otherwise the JDK. `bench/yardsticks/cipher` measures both.
