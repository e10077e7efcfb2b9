package io.kestrel.s3;

import java.util.stream.Stream;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProviderChain;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.SystemPropertyCredentialsProvider;
import software.amazon.awssdk.auth.credentials.WebIdentityTokenFileCredentialsProvider;
import software.amazon.awssdk.core.SdkSystemSetting;
import software.amazon.awssdk.profiles.Profile;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.profiles.ProfileFileSupplier;
import software.amazon.awssdk.profiles.ProfileFileSystemSetting;

/**
 * Looks for credentials where the AWS SDK does, and in its order. The SDK's own chain passes over a web identity or a profile that
 * fails, and then acts under the host's role. This one ends at the identity that the operator has set up, and reports its failure.
 */
final class Credentials {
    private Credentials() {}

    /** @param profile the only profile to use; or empty */
    static AwsCredentialsProvider provider(String profile) {
        if (!profile.isEmpty()) {
            return fromProfile(profile);
        }
        if (SdkSystemSetting.AWS_WEB_IDENTITY_TOKEN_FILE.getStringValue().isPresent()
                && SdkSystemSetting.AWS_ROLE_ARN.getStringValue().isPresent()) {
            return keysOr(WebIdentityTokenFileCredentialsProvider.create());
        }
        boolean isInProfile = ProfileFile.defaultProfileFile()
                .profile(ProfileFileSystemSetting.AWS_PROFILE.getStringValueOrThrow())
                .filter(Credentials::namesIdentity)
                .isPresent();
        return isInProfile
                ? keysOr(fromProfile(null))
                : DefaultCredentialsProvider.builder()
                        .profileFile(ProfileFileSupplier.defaultSupplier())
                        .build();
    }

    /** The files are read again when they change, so that keys can be rotated. Null stands for the default profile. */
    private static AwsCredentialsProvider fromProfile(String name) {
        return ProfileCredentialsProvider.builder()
                .profileFile(ProfileFileSupplier.defaultSupplier())
                .profileName(name)
                .build();
    }

    private static AwsCredentialsProvider keysOr(AwsCredentialsProvider last) {
        return AwsCredentialsProviderChain.of(
                SystemPropertyCredentialsProvider.create(), EnvironmentVariableCredentialsProvider.create(), last);
    }

    private static boolean namesIdentity(Profile profile) {
        return Stream.of("aws_access_key_id", "role_arn", "sso_role_name", "credential_process", "login_session")
                .anyMatch(profile.properties()::containsKey);
    }
}
