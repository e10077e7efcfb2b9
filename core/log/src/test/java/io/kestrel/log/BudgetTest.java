package io.kestrel.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BudgetTest {
    /** It can reserve 5,000 bytes, and lend 1,000. */
    private final Budget budget = new Budget(8000);

    @Test
    void needThatDoesNotFitReservesNothingAndNamesWhatIsLacking() {
        AtomicLong descriptors = new AtomicLong(5);
        budget.limitDescriptors(descriptors::get);
        Budget.Need session = new Budget.Need(2000, 3);

        assertThat(budget.reserve(session)).isEmpty();
        assertThat(budget.reserve(session)).get().asString().contains("descriptors");
        descriptors.set(100);
        assertThat(budget.reserve(session)).isEmpty();
        assertThat(budget.reserve(session)).get().asString().contains("-Xmx");
        assertThat(budget.unreservedBytes()).isEqualTo(1000);

        budget.release(session);
        assertThat(budget.reserve(session)).isEmpty();
    }

    @Test
    void loneLoanGetsHalfAndACrowdEndsWithEqualSharesWhateverIsReserved() {
        assertThat(budget.reserve(Budget.Need.ofHeap(5000))).isEmpty();
        List<Budget.Loan> loans = Stream.generate(budget::newLoan).limit(9).toList();
        assertThat(loans.getFirst().resize(501)).isFalse();
        assertThat(loans.getFirst().resize(500)).isTrue();

        for (int round = 0; round < 20; round++) {
            loans.forEach(loan -> assertThat(loan.resize(loan.fairBytes())).isTrue());
        }

        assertThat(loans).allSatisfy(loan -> assertThat(loan.bytes()).isBetween(95L, 105L));
        loans.forEach(loan -> loan.resize(0));
        assertThat(budget.lentBytes()).isZero();
    }

    @Test
    void loansForLaterNeedsLeaveHalfForPresentOnes() {
        for (int idle = 0; idle < 20; idle++) {
            Budget.Loan loan = budget.newLoan();
            loan.resize(Math.min(200, loan.spareBytes()));
        }

        assertThat(budget.lentBytes()).isEqualTo(500);
    }
}
