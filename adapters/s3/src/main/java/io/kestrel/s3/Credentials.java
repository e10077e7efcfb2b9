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
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.profiles.Profile;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.profiles.ProfileFileSupplier;
import software.amazon.awssdk.profiles.ProfileFileSystemSetting;
import software.amazon.awssdk.utils.SdkAutoCloseable;

/**
 * Looks for credentials where the AWS SDK does, and in its order. The SDK's own chain passes over a web identity or a profile that
 * fails, and then acts under the host's role. This one ends at the identity that the operator has set up, and reports its failure.
 */
final class Credentials {
    private Credentials() {}

    /**
     * A provider that has just supplied credentials. The SDK watches only the files that exist when a provider is made, so one that
     * fails at first is of no further use.
     *
     * @param profile the only profile to use; or empty
     */
    static AwsCredentialsProvider find(String profile) {
        AwsCredentialsProvider provider = provider(profile);
        try {
            provider.resolveCredentials();
            return provider;
        } catch (RuntimeException e) {
            if (provider instanceof SdkAutoCloseable closeable) {
                closeable.close();
            }
            throw SdkClientException.create(e.getMessage(), e);
        }
    }

    private static AwsCredentialsProvider provider(String profile) {
        if (!profile.isEmpty()) {
            return fromProfile(profile);
        }
        if (SdkSystemSetting.AWS_WEB_IDENTITY_TOKEN_FILE.getStringValue().isPresent()
                && SdkSystemSetting.AWS_ROLE_ARN.getStringValue().isPresent()) {
            return keysOr(WebIdentityTokenFileCredentialsProvider.create());
        }
        ProfileFileSystemSetting name = ProfileFileSystemSetting.AWS_PROFILE;
        boolean isNamed = Stream.of(System.getProperty(name.property()), System.getenv(name.environmentVariable()))
                .anyMatch(value -> value != null && !value.isBlank());
        boolean isInProfile = ProfileFile.defaultProfileFile()
                .profile(name.getStringValueOrThrow())
                .map(Credentials::namesIdentity)
                .orElse(isNamed);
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
