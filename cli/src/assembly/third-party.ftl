The release contains these libraries, under the licences that their makers name.
QuickFIX/J and Apache MINA are in lib/fix, for the example's FIX gateway. The others are in lib/kestrel.jar.
This product includes software developed by quickfixengine.org (http://www.quickfixengine.org/).
The folders beside this file hold each library's licence and notices, and those of the code that it includes.

<#list dependencyMap as entry>
<#assign library = entry.getKey()/>
${library.groupId}:${library.artifactId}:${library.version}
    ${entry.getValue()?join("; ")}
    ${library.url!"(no address given)"}
</#list>
