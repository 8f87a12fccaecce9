package org.rouse.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ScheduleTest {
    private record Given(long dueUs, int number, Loop.Timer timer) {}

    @Test
    void tasksThatAreNotCancelledRunByTimeAndThenInTheOrderGiven() {
        SplittableRandom random = new SplittableRandom(1);
        Schedule schedule = new Schedule();
        List<Given> model = new ArrayList<>();
        List<Integer> ran = new ArrayList<>();
        for (int step = 0; step < 5_000 || !model.isEmpty(); step++) {
            int number = step;
            if (step < 5_000 && (model.isEmpty() || random.nextInt(100) < 55)) {
                long dueUs = random.nextInt(40);
                model.add(new Given(dueUs, number, schedule.add(dueUs, () -> ran.add(number))));
                model.sort(Comparator.comparingLong(Given::dueUs));
            } else if (random.nextInt(3) == 0) {
                model.remove(random.nextInt(model.size())).timer().cancel();
            } else {
                assertThat(schedule.nextDueUs()).isEqualTo(model.get(0).dueUs());
                schedule.runNext();
                assertThat(ran).containsExactly(model.remove(0).number());
                ran.clear();
            }
        }
        assertThat(schedule.nextDueUs()).isEqualTo(Schedule.NEVER);
    }
}
