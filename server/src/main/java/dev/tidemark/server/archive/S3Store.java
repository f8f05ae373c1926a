package dev.tidemark.server.archive;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.retries.api.BackoffStrategy;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.utils.Md5Utils;

/** Stores objects in a bucket of an S3-compatible server. */
final class S3Store implements ObjectStore {
    /** A request that hangs is repeated before the controller replaces the archiver, which would discard a running base backup. */
    private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(12);

    /** No socket timeout covers sending, so an upload gets the time that it needs at this rate. */
    private static final int MIN_UPLOAD_BYTES_PER_SECOND = 64 << 10;

    /** The wait for an answer starts once the socket has buffered the end of an upload. That is up to 4 MiB on Linux. */
    private static final Duration LARGE_UPLOAD_SILENCE_TIMEOUT =
            SILENCE_TIMEOUT.plusSeconds((4 << 20) / MIN_UPLOAD_BYTES_PER_SECOND);

    private static final int MAX_SMALL_UPLOAD_BYTES = 2 * MIN_UPLOAD_BYTES_PER_SECOND;

    private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration CALL_TIMEOUT = ATTEMPT_TIMEOUT.multipliedBy(3);

    /** A download may share a slow link, so it fails mainly if no byte arrives for {@link #SILENCE_TIMEOUT}. */
    private static final Duration DOWNLOAD_TIMEOUT = Duration.ofHours(1);

    /** With {@link #BACKOFF}, the attempts span 6 to 12 s. One request that fails discards a whole base backup. */
    private static final int MAX_ATTEMPT_COUNT = 9;

    private static final BackoffStrategy BACKOFF =
            BackoffStrategy.exponentialDelayHalfJitter(Duration.ofMillis(200), Duration.ofSeconds(2));

    private final S3Client client;
    private final S3Client largeUploadClient;
    private final String bucket;
    private final String prefix;

    S3Store(URI endpoint, String region, AwsCredentialsProvider credentials, String bucket, String prefix) {
        this.bucket = bucket;
        this.prefix = prefix;
        client = createClient(endpoint, region, credentials, SILENCE_TIMEOUT);
        largeUploadClient = createClient(endpoint, region, credentials, LARGE_UPLOAD_SILENCE_TIMEOUT);
    }

    /** Everything that the library would look up in profiles, the environment or a metadata service is set, so it contacts only {@code endpoint}. */
    private static S3Client createClient(
            URI endpoint, String region, AwsCredentialsProvider credentials, Duration socketTimeout) {
        return S3Client.builder()
                .endpointOverride(endpoint)
                .forcePathStyle(true)
                .region(Region.of(region))
                .credentialsProvider(credentials)
                .defaultsMode(DefaultsMode.STANDARD)
                .fipsEnabled(false)
                .dualstackEnabled(false)
                .disableS3ExpressSessionAuth(true)
                // Many other servers refuse the trailing checksums of Amazon S3. Each object has a checksum of its own.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .overrideConfiguration(configuration -> configuration
                        .defaultProfileFile(ProfileFile.aggregator().build())
                        .retryStrategy(retries -> retries.maxAttempts(MAX_ATTEMPT_COUNT)
                                .backoffStrategy(BACKOFF)
                                .throttlingBackoffStrategy(BACKOFF))
                        .apiCallTimeout(CALL_TIMEOUT)
                        .apiCallAttemptTimeout(ATTEMPT_TIMEOUT))
                .httpClientBuilder(Apache5HttpClient.builder()
                        .socketTimeout(socketTimeout)
                        .proxyConfiguration(ProxyConfiguration.builder()
                                .useSystemPropertyValues(false)
                                .useEnvironmentVariableValues(false)
                                .build()))
                .build();
    }

    @Override
    public void writeObject(String key, byte[] contents) throws IOException {
        Duration timeout = ATTEMPT_TIMEOUT.plusSeconds(contents.length / MIN_UPLOAD_BYTES_PER_SECOND);
        S3Client uploader = contents.length > MAX_SMALL_UPLOAD_BYTES ? largeUploadClient : client;
        callServer(() -> uploader.putObject(
                request -> request.bucket(bucket)
                        .key(prefix + key)
                        // A bucket with Object Lock refuses an upload without a checksum.
                        .contentMD5(Md5Utils.md5AsBase64(contents))
                        .overrideConfiguration(timeouts ->
                                timeouts.apiCallTimeout(timeout.multipliedBy(3)).apiCallAttemptTimeout(timeout)),
                RequestBody.fromBytes(contents)));
    }

    @Override
    public byte[] readObject(String key) throws IOException {
        return callServer(() -> client.getObjectAsBytes(request -> request.bucket(bucket)
                        .key(prefix + key)
                        .overrideConfiguration(timeouts ->
                                timeouts.apiCallTimeout(DOWNLOAD_TIMEOUT).apiCallAttemptTimeout(DOWNLOAD_TIMEOUT)))
                .asByteArrayUnsafe());
    }

    @Override
    public boolean hasObject(String key) throws IOException {
        return callServer(() -> {
            try {
                client.headObject(request -> request.bucket(bucket).key(prefix + key));
                return true;
            } catch (NoSuchKeyException _) {
                return false;
            }
        });
    }

    @Override
    public List<String> listNames(String directory, String afterName) throws IOException {
        String path = prefix + directory;
        return callServer(() -> client
                .listObjectsV2Paginator(request -> request.bucket(bucket)
                        .prefix(path)
                        .delimiter("/")
                        .startAfter(afterName.isEmpty() ? null : path + afterName))
                .stream()
                .flatMap(page -> Stream.concat(
                        page.contents().stream().map(S3Object::key),
                        page.commonPrefixes().stream().map(CommonPrefix::prefix)))
                .map(key -> key.substring(path.length()).replace("/", ""))
                .filter(name -> !name.isEmpty())
                .sorted()
                .toList());
    }

    @Override
    public void deleteObject(String key) throws IOException {
        callServer(() -> client.deleteObject(request -> request.bucket(bucket).key(prefix + key)));
    }

    @Override
    public void close() {
        client.close();
        largeUploadClient.close();
    }

    private static <T> T callServer(Supplier<T> call) throws IOException {
        try {
            return call.get();
        } catch (SdkException failure) {
            throw new IOException(failure.getMessage(), failure);
        }
    }
}
