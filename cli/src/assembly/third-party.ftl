lib/kestrel.jar contains these libraries, under the licences that their makers name.
The folders beside this file hold the licence texts and notices that came in each library's jar.

<#list dependencyMap as entry>
<#assign library = entry.getKey()/>
${library.groupId}:${library.artifactId}:${library.version}
    ${entry.getValue()?join("; ")}
    ${library.url!"(no address given)"}
</#list>
